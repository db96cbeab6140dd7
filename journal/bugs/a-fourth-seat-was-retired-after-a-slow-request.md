# A sound fourth seat was retired after a slow request

Found by: the simulator, seed 96034089 with `--large --zones` (part of K102).

**How it showed.** A gateway was lost during a request of 19 s. The last of four seats to finish it was retired within 0.2 s of the first, and a learner was then built to regain its zone.

**Cause.** A seat has 15 s to catch up. They were counted from the new epoch, though no seat could vote for longer than that.

**Mend.** They count from when the first other seat votes.

**Test.** `FourSeats.TheLastToEndALongReplayHasItsTimeFromWhenTheOthersVote`. The seed no longer tells that story.

**Cost.** A seat that is really stuck is retired up to 15 s later.
