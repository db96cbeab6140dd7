# A timer's later call takes the key of a like order

Script: `sequel-takes-another-orders-key`, in its form with no pause. The script has been lost, so the scene was rebuilt from the tester's description, as a unit test. **It is open, and commit 9f02c04a does not have it.**

Found by: a tester

**How it shows.** A timer authorizes an order, draws a key, and captures with a call that does not name the order. The backup has the first call open, and the original never hears its result. It takes another order, whose capture has the same method, URL and body.
The restored guest repeats the first call, and captures under the other order's key. The partner drops that as a repeat, so two orders are charged once.

**The cause.** [The mend of timers' keys](restore-charges-a-timer-twice.md) names a call by its content, and by how many like calls timers have made. Each guest's capture is its first of that kind.
Commit 9f02c04a took the key from the result's stream. It never shared this key, but it charged the order twice if the original did hear the result.

**What was tried.** Each of these mended the case, and charged twice where that does not happen now. Neither was kept.

| attempt | what it broke | the test, in `Keys/RestoredTimers` |
| --- | --- | --- |
| The copy does not count a call that was open in the backup as a timer's. | The usual case, in which the original did hear the result, and captured. | `KeepTheKeyOfALaterCallIfTheBackupHasTheFirstOpen` |
| A call is also named by the call whose result it follows. | A copy that goes from one order's result straight to the next order, for which the original waited. Four other tests failed too. | `KeepTheirKeysIfTheCopyTakesThemInAnotherOrderOrOneAtATime` |

We keep the mend of timers' keys, since without it one request after the backup charges every overdue timer twice. This bug needs two orders whose calls are the same byte for byte.

**The way round it.** Name the order in each call, or draw each key when the work is planned.

**The tests.** `Keys/RestoredTimers.OpenBugALaterCallTakesTheKeyOfALikeOrder` is expected to fail. `OfTheSecondFormatNeverGiveALaterCallTheKeyOfALikeOrder` is the same scene under the rules of commit 9f02c04a,
and `NeverGiveARequestsJobTheKeyOfALikeOrder` shows that work which a request began is safe.
