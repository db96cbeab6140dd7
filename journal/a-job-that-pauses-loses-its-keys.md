# A job that polls or sleeps between two calls lost its keys in a restore

Script: `go-watchdog-turns-a-result-into-a-timer`, in its scene `garbage`. **It is mended, but for the cases [at the end](#what-is-left).**

Found by: a tester

**How it showed.** A Go job, with no request open, authorized an order, computed for 0.6 s, and captured it. It was backed up while the first call was open. The restored guest repeated that call under the same key, and captured under another.
It took a garbage collector's poll between the two calls, or a sleep of 30 ms. An overdue timer that slept between its calls lost its key too.

**The cause.** If a guest's deadline has passed when it polls or wakes, what it does next counts as [a timer's work](restore-charges-a-timer-twice.md), whose keys come from the timers' secret. A restored guest replaces that secret when it first waits out a timeout with no request open,
so that new timers get new keys. The job's sleep is such a wait. So is the SDK's look for results, every 100 ms, while the repeat is open.

**Two mends that failed.** Each mended the poll and not the sleep, and broke a case that worked.

| attempt | what it broke | the test, in `Keys/RestoredTimers` |
| --- | --- | --- |
| Keep the inherited secret while any inherited call is open. | A timer that falls due after the restore took the key of a like call that the original made for another order. That order was never charged. | `ThatAreNotYetDueHaveNewKeysThoughAJobRepeatsItsCallMeanwhile`, `ThatFallDueWhileAJobComputesHaveNewKeys` |
| Let no poll that did not wait begin a timer's work during a result's work. | A timer that the original ran after such a poll had another key than in the copy, and was charged twice. | `KeepTheirKeysIfTheOriginalFindsThemDueInAJobsPoll` |

**The mend.** A host cannot see whether the call after a wait is the job's or a timer's. But it can try. When the result of an inherited call comes, the restored guest's host previews what follows, with the guest's clocks put back by ten seconds, and sits out its waits.
A timer that was set before the result does not fall due then. The job's sleep, which begins after it, ends as usual. So the first calls that the preview finds are the job's: its *sequels*.
They alone keep the backup's secret, and their results are previewed in turn. The preview has the real result, so the guest may check it, or put a part of it in its next call. The original does nothing new.

A call that the guest has already made since the restore is no sequel. Otherwise a loop that makes the same call each second would repeat the original's keys.

**The tests**, in `Keys/RestoredTimers`. `LeaveAJobItsKeysIfItPollsBetweenItsCalls`, `LeaveAJobItsKeysIfItWaitsBetweenItsCalls` and `KeepTheirKeysIfTheyWaitBetweenTheirCalls` fail without the mend.
`ThatFallDueWhileAJobWaitsHaveNewKeys`, `ThatSetThemselvesAgainHaveNewKeysFromTheSecondRoundOn` and those of the table guard it.

**The cost.** While a restored guest inherits, the work after each inherited result is counted twice, up to 200 million instructions. Previews end once they have taken 2 s in all. Its snapshots hold the backup's counts meanwhile, up to 180 KB more. A host holds up to 32 MiB of pages during a preview: with 8 MiB, the script's garbage still hid its call.

## What is left

The job still loses its key in these cases. It is safe if it draws the keys of all its calls before the first, and sends each as its `Idempotency-Key`.

| case | why |
| --- | --- |
| The call after the pause holds the time. | The original names it by a time that no copy knows. [The preview of dates](a-later-call-held-the-time.md) ends at a wait. `OpenBugAJobLosesAKeyIfItWaitsAndItsNextCallHoldsTheTime` is expected to fail. |
| The job waits until a time that it fixed before the result, or for a tick that was already running. Or it has made the very same call since the restore. | That is just what a new timer does. |
| The call is over 200 million instructions, or 32 MiB of writes, after the result. Or 1,024 different calls, or 2 s of previews, came before. | A preview must be bounded. |
| The inheritance has ended, by a new request or after 5 s. Sequels do not prolong it. In a guest that is under 8 s old, a sleep must also be under 0.7 of that age. | New requests wait for inherited calls, and the clock that never goes back cannot be put before zero. |
| The restored guest is itself backed up meanwhile, and that backup is restored. | A backup has one secret for timers. |
