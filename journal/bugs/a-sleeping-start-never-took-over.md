# A new program that sleeps between its looks never took over

Script: `sleeping-start-never-takes-over`

Found by: a tester. Commit 9f02c04a does not have it.

**How it showed.** A C server began with a call, and slept for 10 ms between its looks for the result. Every upgrade to it failed after 10 s, even with `--force`.

**The cause.** It came with [the mend of Go's starts](go-upgrade-takes-over-before-it-has-started.md), which asked for 100,000 looks. The call cannot leave before the program has taken over.

**The mend.** A program without threads takes over just as at 9f02c04a. One that has made stdin non-blocking, as Go's runtime does, also takes over by a look after 5 s, if it has slept.

**The test.** `Listening.ANewProgramThatSleepsBetweenItsLooksForAResultTakesOver`. `ALookForEventsInPassingDoesNotEndAStart` now has a program that may have threads, since that is whom it protects.

**The cost.** The second kind pauses its guest for those 5 s. A Go program that waits for a result through the SDK is not of that kind.
