# A server that sleeps between its looks could not be upgraded

Script: `sleeping-server-can-never-be-upgraded`

Found by: a tester

**How it showed.** A C server took what had come, slept for 50 ms, and so on. It saved at once when it was told to, but each upgrade failed with "did not save within 10 s".

**The cause.** It came with [the mend of Go's saves](go-upgrade-cuts-its-save-short.md). A server that never blocks in `wait` had to look 256 times.

**The mend.** A look after a sleep ends a save, as it did before format 3. At first it did so only after 5 s, [which doubled payments](a-saved-server-paid-twice.md). Not so for a program that has made stdin non-blocking, as Go's runtime does, since there one goroutine may look while another saves.

**The test.** `Listening.AServerThatSleepsBetweenItsLooksCanBeUpgraded`.

**The cost.** Such a program must exit or block once it has saved.
