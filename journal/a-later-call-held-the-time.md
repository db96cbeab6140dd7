# A timer's later call held the time, and was charged twice

Script: `restore-charges-a-timer-twice`, whose [mend](restore-charges-a-timer-twice.md) caused this. The test below is the case.

Found by: the author of that mend.

**How it showed.** A timer authorizes an order, hears the result, reads the clock, draws a key, and captures with the time in the body. The restored guest captured under another key, though the original had taken no other input. Commit 9f02c04a kept that key.

**The cause.** A timer's draw is named by the call that carries it, and the copy's call has a later time. For a first call the backup's forecast has the original's name. For a later one it cannot, since it does not know when the result will come.

**The mend.** Both guests find out for themselves. When the result of a timer's call comes, the host previews what follows: it rehearses from there with clocks that stand still.
If the guest draws and makes a call, it does so again with the clocks a second back, and again at a fixed time. If the three calls go to one place and all differ, the call holds the time.
Its draws are then named by the call at the fixed time, and by the place in the result's stream.

- That stream is what commit 9f02c04a used. So no two calls share a key now that did not then, and the key is still lost if the original took an input first.
- The call at the fixed time keeps two orders apart if the copy takes them in another order.
- A field as coarse as a day does not count. A copy of the same day makes the very same call, and keeps its key whatever the original took.

As in commit 9f02c04a, a guest that bills all use up to that time gets the original's key if the original took no input. [No rule serves both guests](no-rule-keeps-every-timers-key.md).

**What is left** is a time that was read before the result, and a coarse one that has changed by the restore. [That entry](no-rule-keeps-every-timers-key.md#what-was-tried-last) has the attempt.

**The tests**, in `Keys/RestoredTimers`. `KeepADrawnKeyThoughALaterCallHoldsTheTime` fails without the mend. `KeepADrawnKeyAfterAnInputThoughALaterCallHoldsTheDay`, `NeverGetTheKeyOfAnotherOrderThoughALaterCallHoldsTheTime` and `ArePreviewedAlikeHoweverTheRunningIsSliced` guard it.

**The cost.** After the result of a timer's call, the work up to the next call or wait is counted once more, with about 0.15 ms. It is twice if the guest draws for a call, and three times if that holds the time.
Previews that find no such call take a twentieth of a guest's time at most, and 100 ms at once. Beyond that they are left out, and the key is lost as before.
