# A job that polls or sleeps between two calls loses its keys in a restore

Script: `go-watchdog-turns-a-result-into-a-timer`, in its scene `garbage`. **It is open.**

Found by: a tester

**How it showed.** A Go job, with no request open, authorized an order, computed for 0.6 s, and captured it. It was backed up while the first call was open. The restored guest repeated that call under the same key, and captured under another.
It takes a garbage collector's poll between the two calls, or a sleep of 30 ms. An overdue timer that sleeps between its calls loses its key too. A job that goes straight on keeps its keys.

**The cause.** If a guest's deadline has passed when it polls or wakes, what it does next counts as [a timer's work](restore-charges-a-timer-twice.md), whose keys come from the timers' secret. A restored guest replaces that secret when it first waits out a timeout with no request open,
so that new timers get new keys. The job's sleep is such a wait. So is the SDK's look for results, every 100 ms, while the repeat is open.

**What was tried.** Each of these mended the poll. Neither mended the sleep, and each broke a case that works now, so neither was kept.

| attempt | what it broke | the test, in `Keys/RestoredTimers` |
| --- | --- | --- |
| Keep the inherited secret while any inherited call is open. | A timer that falls due after the restore took the key of a like call that the original made for another order. That order was never charged. | `ThatAreNotYetDueHaveNewKeysThoughAJobRepeatsItsCallMeanwhile`, `ThatFallDueWhileAJobComputesHaveNewKeys` |
| Let no poll that did not wait begin a timer's work during a result's work. | A timer that the original ran after such a poll had another key than in the copy, and was charged twice. | `KeepTheirKeysIfTheOriginalFindsThemDueInAJobsPoll` |

A host cannot see whether the call after a poll is the job's or a timer's. So keeping the old secret for the work on inherited results alone was dropped on paper: in `ThatFallDueWhileAJobComputesHaveNewKeys`, the new timer runs in just that work.

**A third mend was made, and undone** (commit 041e923e). When the result of an inherited call came, the restored guest's host ran it on, unseen, with its clocks put back by ten seconds. Timers that were set before the result did not fall due then, but the job's sleep ended.
So the calls that this *preview* found were the job's. They alone kept the backup's secret. That mended the poll and the sleep.

But a tester then showed that such a call [took the key of another order](a-sequel-took-another-orders-key.md), which was never charged. A double charge can be seen and refunded, and a dropped one is answered as a success.
With [the preview of dates](a-later-call-held-the-time.md), it also cost timer workers 7 to 15% of their calls, and the first reply after a restore came in 9 to 11.5 s, against 3 to 4 s.

**What is left to try.** Any mend that lets the job keep the backup's secret has that fault, as long as [like calls share one count](a-later-call-takes-a-like-orders-key.md). That must be mended first.

**The way round it.** Draw the keys of all of a job's calls before the first, and send each as its `Idempotency-Key`.

**The tests.** `Keys/RestoredTimers.OpenBugAJobLosesAKeyIfItPollsBetweenItsCalls`, `OpenBugAJobLosesAKeyIfItWaits*` and `OpenBugATimerLosesAKeyIfItWaitsBetweenItsCalls` are expected to fail. `LeaveAJobItsKeysIfItGoesStraightOnFromARepeatedCall` is their control.
