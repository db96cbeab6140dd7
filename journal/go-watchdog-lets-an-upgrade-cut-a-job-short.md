# The Go watchdog let an upgrade cut a job short

Script: `go-watchdog-lets-an-upgrade-cut-a-job-short`

Found by: a tester

**How it showed.** A Go guest confirmed a batch, and two goroutines worked through it for 3 s. An upgrade meanwhile succeeded at once, and the batch was never booked.

**The cause.** It came with [the watchdog](go-sleepers-hang-the-guest.md), which looks for input just when the guest does not wait. After 64 looks a server counts as waiting, and an upgrade took that to mean that it had finished.

**The mend.** The replica notes that a server has asked to be told of its timers, as the watchdog does when it starts. Such a server has finished only when it blocks. So the polls of its garbage collector no longer count either.
Other servers may spin for ever, so their looks count as before.

**The test.** `Listening.AServerThatWatchesItsTimersHasNotFinishedUntilItBlocks`.

**The cost.** One byte in the state of such a server, in format 3. A guest on the Go SDK whose goroutines never all wait in 5 s is refused an upgrade without `--force`, even if it collects garbage often.
