# The leak meter did not count steps that had nothing to release

Story: `key-in-silent-steps`

Found by: a model's outside reading of the wait for long work. 0.2.0 has the bug too.

**How it showed.** One host told a receiver 4.8 bits with each slip, which was charged 3.5. In an hour it had 120 bits for 108 charged, without ever owing 67. So the count behind the bound was false.

**Cause.** A slip's price follows from how many tries were close before it. But the gate set its timer for the first step that two replicas had *not* completed, or that had an output.
On a rung of 256 ms those two are 32 steps ahead, so a guest that worked in silence was tried once in 32 steps. The sender could still stall in any, and the end of the hold showed in which.
A large body buys that rung with no debt. The wait for long work buys higher ones, and had 11 tries in 50 steps.

**Mend.** The gate also tries each step that any seat has yet to complete. The attack now gets 48 to 62 bits.

The same reading found a second choice that was not charged, and that is new since 0.2.0. The wait for a large request began on the next try, which came a tick later if the piece's second copy was early.
A guest with an open call can see that in its clock. The gate now tries that step in any case. No attack was written for it.

**Tests.** `sim.key-in-silent-steps`, `SilentSteps.*`, `ReleaseGate.BeginsALargeBodysWaitOnItsOwnStepHoweverEarlyTheCopiesAre`

**Cost.** A tick's work falls due on two steps, and the gateway cannot know whether the guest ran in the second. So beside a late third host, a lone request makes two close answers, and a quiet guest's next charge is up to 1.5 bits higher. Entries with no work count too.
In eight seeds of `noisy-machines` the mean charge went from 108 bits an hour to 113. Replies over 0.5 s went from 3.0% to 5.5%: one seed rose from 7 to 32%, and two fell.
