# A look cut a C server's save short

Script: `a-look-cuts-a-c-save-short-again`. The script was lost, and the scene was rebuilt from the tester's description.

Found by: a tester. Commit 9f02c04a has it too. Commit 1ffbece4 had it mended.

**How it showed.** A C server opened its file, and slept and looked for events while it saved. The upgrade succeeded, and the file was empty.

**The cause.** [The mend of a double payment](a-saved-server-paid-twice.md) let a look end the save of any server without threads. [Its sibling](a-sleeping-start-never-took-over.md) did the same for a start, so a failure just after 64 looks was not undone.
The two tests that would have shown this had been given a server with threads.

**The mend.** `tercet.h` tells a guest to close its files, and then to wait. So no look ends a save while the server has more files open for writing than when it was told to save. A log that is always open does not count.
After such a look, blocking does not end the save either until those files are closed: the server may be back at its usual work, whose calls must not leave.
A new program without threads takes over by its looks for events only once it has slept, has made 100,000, or has had 5 s.

**Tests.** `Listening.ALookForEventsInPassingDoesNotEndASave` and `ALookForEventsInPassingDoesNotEndAStart` are again as they were at 1ffbece4. New are `NoLookEndsASaveWhileItsFileIsOpen`, `ASnapshotKnowsWhichFilesWereOpenBeforeASave`, `AServerThatLeavesItsFileOpenHasSavedOnlyIfItBlocksAtOnce` and `ANewProgramThatWorksBetweenItsLooksForAResultTakesOver`.

**The cost.** A server that never closes the file of its save, and then looks in place of blocking or exiting, is refused its upgrade. A new program that waits for a result without ever sleeping pauses its guest for up to 5 s. Format 3 has two more fields in an upgrade's order.

## What is left

A look still ends the save of a server without threads if no file of that save is open just then: before the first, between two, or if it saves to the store or to a file that was open already.
It is so at 9f02c04a too, and `tercet.h` says that the new program starts at the next wait. `Listening.OpenBugLetsALookEndASaveThatHasNoFileOpen` is expected to fail.
Up to that look, such a server does just what one does that has saved and is back in its loop.

| tried | what came of it |
| --- | --- |
| Let it run on for 256 looks or 5 s, as 1ffbece4 did. | One that has saved [pays twice](a-saved-server-paid-twice.md). |
| Treat every server as one with threads. | That test's count was kept. But [no server that sleeps between its looks](sleeping-server-can-never-be-upgraded.md) could be upgraded, except by `--force`, which loses all that it would have saved. |

A server is safe if it does not call `tercet_next()` until it has saved.
