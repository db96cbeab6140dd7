# A standby was spent on a healthy seat

Script: `short-stall-wastes-the-standby`. Found by: the audit of commit 9f02c04a.

**How it showed.** One host of a large guest stalled for 0.4 s. When a second was paused just afterwards, the standby took the seat of the first, which was well again, and the guest stalled for 1 s.

**Cause.** A ready learner was kept from its healthy seat only if another was worse than slow. A seat that has just been paused is only slow.

**Mend.** Slow is enough. A learner that has been turned to another seat in that way stands by again if that seat recovers too.

**Test.** The row "ready, and another is slow" of `ReplacementPolicy.SeesALearnerThroughOrGivesItUp`.

**Cost.** A drain whose learner is lent to a short stall begins again.
