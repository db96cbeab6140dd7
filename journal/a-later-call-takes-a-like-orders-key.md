# A timer's later call takes the key of a like order

Script: `sequel-takes-another-orders-key`, in its form with no pause. The script has been lost, so the scene was rebuilt from the tester's description, as a unit test. **It is open, and commit 9f02c04a does not have it.**

Found by: a tester

**How it shows.** A timer authorizes an order, draws a key, and captures with a call that does not name the order. The backup has the first call open, and the original never hears its result. It takes another order, whose capture has the same method, URL and body.
The restored guest repeats the first call, and captures under the other order's key. The partner drops that as a repeat, so two orders are charged once.

**The cause.** [The mend of timers' keys](restore-charges-a-timer-twice.md) names a call by its content, and by how many like calls timers have made. Each guest's capture is its first of that kind.
Commit 9f02c04a took the key from the result's stream. It never shared this key, but it charged the order twice if the original did hear the result.

**The way round it.** Name the order in each call, or draw each key when the work is planned.

**The tests.** `Keys/RestoredTimers.OpenBugALaterCallTakesTheKeyOfALikeOrder` is expected to fail. `OfTheSecondFormatNeverGiveALaterCallTheKeyOfALikeOrder` is the same scene under the rules of commit 9f02c04a,
and `NeverGiveARequestsJobTheKeyOfALikeOrder` shows that work which a request began is safe.
