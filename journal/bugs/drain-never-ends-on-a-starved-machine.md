# A drain never ended on a starved machine

No script: it showed in the logs of a roll.

Found by: a model, running the tests on starved cores.

**How it showed.** A drain's learner was given up and begun again, dozens of times.

**Cause.** By the code, there were two. A learner that was lent to a slow seat was dropped when that seat recovered, though the drain still needed it. And one that was slow to answer was dropped, in a storm or when no other host could be tried.

**Mend.** The first goes back to the draining seat. The second is kept for 15 s while its host is up, unless another host can be tried. A ready learner takes a draining seat in a storm too.

**Test.** `ReplacementPolicy.ADrainKeepsItsLearnerOnAStarvedMachine`

**Cost.** A drain's build may go on in a storm. None begins in one.
