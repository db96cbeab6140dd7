# A job that had paused took another order's key

Script: `sequel-takes-another-orders-key`. The script has been lost, so the scene was rebuilt from the tester's description, as a unit test.

Found by: a tester, who attacked [the mend for jobs that pause](a-job-that-pauses-loses-its-keys.md).

**How it showed.** After a restore, a job's second call had the key that another order had used, so its own order was never charged.
In the rebuilt scene, a job authorizes an order, sleeps, and captures it with a call that does not name the order. The backup has the first call open. The original never hears that result, but captures a later order with the very same call.

**The cause.** The mend let the job keep the backup's secret across its sleep. A key follows from that secret, the call, and how many like calls came before. Each guest's capture was its first of that kind.

**The mend.** That is undone, with all the code of commit 041e923e. [A timer that does not pause](a-later-call-takes-a-like-orders-key.md) still has the fault.

**The test.** `Keys/RestoredTimers.NeverGiveAJobThatWaitsTheKeyOfALikeOrder` fails with that commit's code.

**The cost.** [A job that pauses](a-job-that-pauses-loses-its-keys.md) is charged twice again, if the original finished it.
