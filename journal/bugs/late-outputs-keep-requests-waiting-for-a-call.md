# Late outputs keep requests waiting for a call

This bug is open.

Found by: a model that traced a failure of `greedy_tenants.Fetching` under stalls of 20 to 300 ms.

**How it showed.** A guest with 2,048 calls open answered two requests, and then none for a minute. It did so in 6 runs of 30.

**Cause.** Near the limit on calls, a request waits while the first call that the last request led to is open. The test's guest made calls after any event, so a request could lead to a call with thousands ahead of it. That wait should end once the calls have been open for 3 s. But while three quarters of the room for calls is in use, `RequestBrake` begins the 3 s anew after each pause, and outputs that are 64 ms late count as one. On a machine that stalls every few seconds, the wait lasts until that call ends.

**What was considered.** The wait could be cut off 6 s after the request came. But a real pause of that length would then let a backlog through while its calls have no room, which is what the brake is there to prevent. The right measure is the time for which the calls have been out, less the pauses. That needs a sum of the pauses in the replica's state, and a rule of the format. It is not built.

**Test.** `RequestBrake.OpenBugDoesNotLetAHungPartnerStopAGuestWhoseOutputsAreOftenLate` shows it every time. The guest of `Fetching`, whose tests are about memory and bandwidth, keeps as many calls open as before, but makes them upon results. It stopped in 0 runs of 30.
