# Requests that await a stored timer get 502

Script: `stored-timers-batch-gets-502`

Found by: a model's check of a record of requests against the promises.

**How it showed.** A guest gathered 18,000 requests for a timer of the store. All were booked, but 1,335 had got 502.

**Cause.** At the limit on open requests, only a wait's timeout counted as something that could wake the guest.

**Mend.** From format 5, so does a stored timer that is due within 120 s.

**Test.** `UnansweredRequests.AreNotGivenUpWhileAStoredTimerWillSoonWakeTheProgram`

**Cost.** A guest that never answers, and has a frequent stored timer, now stops taking requests at the limit, as one with a ticker does.
