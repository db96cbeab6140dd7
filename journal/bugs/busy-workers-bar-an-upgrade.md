# Busy workers bar an upgrade

Script: `busy-go-workers-bar-an-upgrade`. The script was lost, and the scene was rebuilt from the tester's description.

Found by: a tester. Commits 9f02c04a and 1ffbece4 do not have it.

**How it shows.** Four goroutines each make garbage for 2 ms and sleep for 1 ms, for ever. Every upgrade is refused after 5 s with "did not finish", and the old program goes on. `--force` works, but skips the save.
If they sleep for 20 ms, the upgrade succeeds.

**The cause.** One of them can always run, so the runtime never waits. It only looks at its sockets as it collects garbage, and [those looks no longer pass for waiting](a-collection-passed-for-waiting.md).

**Why it is not mended.** To the replica such workers look just like a job that was confirmed to a client and is not yet booked. With the rule of 1ffbece4 this scene was upgraded in 1.4 s, and such a job was lost.
To go on after 5 s would lose any job that is longer. A refusal loses nothing, so it stands.

**The test.** `Listening.OpenBugLetsBusyWorkersBarAnUpgrade` is expected to fail. Its C server looks as Go's runtime does.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
