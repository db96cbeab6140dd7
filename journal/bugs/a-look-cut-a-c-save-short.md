# A look cuts a C server's save short

Script: `a-look-cuts-a-c-save-short-again`. The script was lost, and the scene was rebuilt from the tester's description.

Found by: a tester. Commit 9f02c04a has it too.

**How it shows.** A C server opens its file, and sleeps and looks for events while it saves. The upgrade succeeds, and the file is empty. Likewise, a new program that fails just after 64 looks has taken over by then.

**The cause.** Such a look ends the save or the start of any server without threads, as `tercet.h` says of a wait. Up to that look, a server that is still saving does just what one does that has saved and is back in its loop.

| tried | what came of it |
| --- | --- |
| Let it run on for 256 looks or 5 s, as commit 1ffbece4 did. | One that has saved [pays twice](a-saved-server-paid-twice.md). |
| Treat every server as one with threads. | No count was lost. But [no server that sleeps between its looks](sleeping-server-can-never-be-upgraded.md) could be upgraded, except by `--force`, which loses all that it would have saved. |
| Let no look end a save while a file that was opened since its beginning is open, and no start before a sleep or 5 s (commit 40712117). | One that has saved and then opens another file [pays twice](an-open-file-let-a-saved-server-pay-twice.md), and a new program's [first call times out](a-new-programs-first-call-timed-out.md). |

Each of these harmed a server that obeys `tercet.h`, so none was kept. A server is safe if it does not call `tercet_next()` until it has saved.

**Tests.** `Listening.OpenBugLetsALookEndTheSaveOfAServerWithoutThreads` and `OpenBugLetsALookEndTheStartOfAServerWithoutThreads` are expected to fail.
`ALookForEventsInPassingDoesNotEndASave` and `ALookForEventsInPassingDoesNotEndAStart` had those scenes at 1ffbece4. They now have a server that may have threads, which is all that is mended.
Even its save is ended by 256 looks in a row with no sleep between them: `OpenBugLetsHundredsOfLooksEndTheSaveOfAServerWithThreads` is expected to fail too.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
