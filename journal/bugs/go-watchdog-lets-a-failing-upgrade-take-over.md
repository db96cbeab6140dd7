# A Go watchdog kept a failing upgrade or request from being undone

Script: `go-watchdog-lets-a-failing-upgrade-take-over`

Found by: a tester

**How it showed.** Two goroutines worked for 1.5 s beside `Serve`, and then failed. As a new program's migration, that came after it had taken over. As a handler, it came after another request had been let in. Either way the guest was held.

**The cause.** It came with [a watchdog](go-sleepers-hang-the-guest.md). After 64 of its looks the guest counted as waiting.

**The mend.** The watchdog was undone, before any release had it.

**Tests.** `test_an_upgrade_is_undone_if_busy_goroutines_fail_beside_serve`, and `test_go_lets_no_request_in_beside_a_long_handler_that_crashes`.

**The cost.** The hang that it mended is back.
