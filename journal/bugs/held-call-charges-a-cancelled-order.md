# A held call charged a cancelled order

Script: `held-call-charges-a-cancelled-order`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** Beside a report of 5 MB, ten of ten orders gave their call up after 400 ms, and were then charged.

**Cause.** The guest's clock stood only while a step was slipping, and not for a wait that stands.

**Mend.** Beside large bodies, all but 64 ms of each wait is a held span. So is all but 128 ms of each wait after a slip, for a queue, or for the leak meter's debt. To stop the clock for each call's whole wait would stop a busy guest's for good. So a timer of under about 150 ms can still lose to a call that is held.

The spans tell nothing new. Each hold follows from the guest's own outputs, counted slips and the meter's charges. Their ends are not known ahead, so `Schedule::mark_standing_waits` marks the time that has passed before anything can change a hold. The spans are then the same wherever the hosts' pace cuts the entries.

**Test.** `cluster.held_calls`, `LeaveTheClockALittleOfEachStandingWait`, `LeaveACallersClockLittleOfEachWaitWheneverEntriesAreSealed`

**Cost.** Beside large bodies, the monotonic clock of a guest with an open call is four to eight times slow. Under the meter's waits of 256 ms, 512 ms and 2 s it is 2, 4 and 16 times slow.
