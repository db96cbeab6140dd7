# A Go watchdog let an upgrade cut a job short

Script: `go-watchdog-lets-an-upgrade-cut-a-job-short`

Found by: a tester

**How it showed.** A Go guest confirmed a batch, and two goroutines worked through it for 3 s. An upgrade meanwhile succeeded at once, and the batch was never booked.

**The cause.** It came with [a watchdog](go-sleepers-hang-the-guest.md), which looks for input just when the guest does not wait. After 64 looks a server counts as waiting, and an upgrade took that to mean that it had finished.

**The mend.** The watchdog was undone, before any release had it.

**The test.** `test_an_upgrade_lets_busy_goroutines_finish`.

**The cost.** The hang that it mended is back.

Each garbage collection is a look too, and [did the same](a-collection-passed-for-waiting.md).
