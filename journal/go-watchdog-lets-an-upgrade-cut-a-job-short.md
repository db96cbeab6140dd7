# A Go watchdog let an upgrade cut a job short

Script: `go-watchdog-lets-an-upgrade-cut-a-job-short`

Found by: a tester

**How it showed.** A Go guest confirmed a batch, and two goroutines worked through it for 3 s. An upgrade meanwhile succeeded at once, and the batch was never booked.

**The cause.** It came with [a watchdog](go-sleepers-hang-the-guest.md), which looks for input just when the guest does not wait. After 64 looks a server counts as waiting, and an upgrade took that to mean that it had finished.

**The mend.** The watchdog was undone, before any release had it.

**The test.** `test_an_upgrade_lets_busy_goroutines_finish`.

**The cost.** The hang that it mended is back.

**What is left.** Each garbage collection is a look too. So a job that collects 64 times in a row [counts as waiting](../docs/listening.md), and can be cut short, as at 9f02c04a. `test_an_upgrade_lets_a_job_that_collects_garbage_finish` is expected to fail.
