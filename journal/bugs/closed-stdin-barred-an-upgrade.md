# A server that had closed stdin could not be upgraded

Script: `closed-stdin-bars-an-upgrade`. The script was lost, and the scene was rebuilt from the tester's description.

Found by: a tester. Commit 9f02c04a does not have it.

**How it showed.** A C server closed stdin, as daemons do, and slept or worked between its looks. Each upgrade failed with "did not save" or "did not finish".

**The cause.** A program that has made stdin non-blocking [may have threads](go-upgrade-cuts-its-save-short.md), so its looks prove less. The replica asked only whether it had a stdin that blocks.

**The mend.** The first standard stream that is still open decides. Go's runtime makes all three non-blocking, so a Go guest that closes stdin keeps its protection.

**Tests.** `Listening.AServerThatHasClosedStdinCanBeUpgraded`, and `ALookDoesNotEndTheSaveOfARuntimeThatHasNoFileOpen` for the other side.

**The cost.** A Go guest that closes all three is treated as a program without threads.
