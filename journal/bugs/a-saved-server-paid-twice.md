# A server that had saved ran on, and paid twice

Script: `saved-server-pays-on-and-pays-twice`

Found by: a tester. Commit 9f02c04a does not have it.

**How it showed.** A C server slept for 50 ms, looked for an event, and paid an instalment if one was due. After one upgrade the bank had ten instalments twice, under two keys each.

**The cause.** It came with [the mend of Go's saves](go-upgrade-cuts-its-save-short.md). A look ended a save only after 256 of them, or 5 s. Meanwhile the server did its usual work. Its calls left when the upgrade stood, and the new program made them again from what had been saved.

**The mend.** For a program without threads, a look ends a save just as at 9f02c04a. For one that has made stdin non-blocking, as Go's runtime does, the 256 looks must come with no sleep between them.
So if it goes back to such a loop, the upgrade is undone, and none of those calls leaves.

**The test.** `Listening.NoCallLeavesThatAServerMakesOnceItHasSavedAndLooked`.

**The cost.** A server without threads that sleeps and looks in the middle of its save is ended there again, as at 9f02c04a. That is [still open](a-look-cut-a-c-save-short.md).
One that has made stdin non-blocking, and sleeps between its looks, must exit or block once it has saved, or it cannot be upgraded without `--force`. The SDK for Go exits.
