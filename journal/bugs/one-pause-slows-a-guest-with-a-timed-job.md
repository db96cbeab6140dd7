# One pause slowed a guest with a timed job for good

Script: `one-pause-slows-a-guest-with-a-timed-job`

Found by: a model that traced the failures of `languages.go_jobs.Jobs` under stalls of 20 to 300 ms.

**How it showed.** A guest had a call open, and a job that worked for 2 ms by its monotonic clock and then slept. After one pause of two hosts it stayed on a high rung, with under one call a second where it had made 16.

**Cause.** A loop of two mechanisms. In a held span the guest's clock stands, so 2 ms of work last as long as the span. The replicas gave notice of that as long work. The gateway then had the outputs wait as long again, and that wait was the next held span.
Letting the clock [go on once every result has come](../a-clock-that-stands-in-a-pause.md#a-handler-that-spun-on-the-clock) did not end the loop, because each call itself waits out the rung before it leaves.

**Fix.** From format 6 on, a notice is left out if the guest has read a standing clock in the 8 ms before it. Notices are voted on, so format 5 keeps them all.

Two other rules were weighed, and not built:

| rule | why not |
| --- | --- |
| Give no notice while the clock stands. | The wait for real long work stops the clock of a guest with an open call. That work would so lose its wait, and slip again. |
| Count only the time in which the clock runs. | On the top rung it runs for 64 ms in 2 s, so the wait would grow far more slowly than the hosts' lag. |

**Test.** `LongWork.IsNotAWaitForAClockThatStands`. Two more cases show that other work is still reported, however the replica is sliced or restored.

**Cost.** A real computation that reads the clock more often than every 8 ms, with a call open, earns no further wait while that clock stands. It cannot be told from one that waits for the clock.
