# A Go program that warms up never takes over

Script: `go-warm-up-never-takes-over`. The script was lost, and the scene was rebuilt from the tester's description.

Found by: a tester. Commits 9f02c04a and 1ffbece4 do not have it.

**How it shows.** Beside `Serve`, a goroutine of the new program collects garbage for 2 s, and then computes for 12 s without making any. The upgrade is undone after 10 s, and the old program goes on.
One that makes garbage throughout takes over after 5 s. One that never makes any was always refused.

**The cause.** A collector's looks for requests [end a start only after 5 s](a-collection-passed-for-waiting.md), so that a migration which fails is undone. This program makes no look after that.

**Why it is not mended.** With the rule of 1ffbece4 it took over at once, and so did a program whose migration then failed. It could take over when the 10 s are up, because it has looked before.
But it is computing then, and may fail or never end, when the old program can no longer come back. A refusal loses nothing, so it stands. A program avoids it by sleeping for a moment before it warms up.

**The test.** `Listening.OpenBugKeepsAProgramThatWarmsUpFromTakingOver` is expected to fail. Its C server looks as Go's runtime does.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
