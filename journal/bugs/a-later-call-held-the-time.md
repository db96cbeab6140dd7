# A timer's later call holds the time, and is charged twice

Script: `restore-charges-a-timer-twice`, whose [mend](restore-charges-a-timer-twice.md) caused this. The tests below are the case. **It is open.**

Found by: the author of that mend.

**How it showed.** A timer authorizes an order, hears the result, reads the clock, draws a key, and captures with the time in the body. The restored guest captured under another key, though the original had taken no other input. Commit 9f02c04a kept that key.

**The cause.** A timer's draw is named by the call that carries it, and the copy's call has a later time. For a first call the backup's forecast has the original's name. For a later one it cannot, since it does not know when the result will come.

**A mend was made, and undone** (commit 041e923e). When the result of a timer's call came, the host *previewed* what followed: it rehearsed from there with clocks that stood still at the true time, a second before, and at a fixed time.
If the three calls went to one place and all differed, the call held the time. Its draws were then named by the call at the fixed time, and by the place in the result's stream.

That mended the case above. A tester then showed two faults on real processes:

- [A periodic job was charged twice](a-periodic-job-was-charged-twice.md), which had been right both in commit 9f02c04a and before this mend.
- [A later period's bill took an earlier one's key](a-later-bill-took-an-earlier-key.md), and was never charged. Commit 9f02c04a does that too.

With [the preview of a job's next calls](a-job-that-pauses-loses-its-keys.md), it also cost timer workers 7 to 15% of their calls, and the first reply after a restore came in 9 to 11.5 s, against 3 to 4 s.

The second fault lies in the aim itself. A host cannot tell an order that is stamped with the time from a bill for that time, so [no rule serves both](no-rule-keeps-every-timers-key.md). We chose the charge that is made twice, and can be seen, over the one that is dropped.

**The way round it.** Draw the key when the work is planned.

**The tests.** `Keys/RestoredTimers.OpenBugADrawnKeyIsLostIfALaterCallHoldsTheTime` and `OpenBugADrawnKeyIsLostIfALaterCallHoldsAnEarlierTime` are expected to fail.
