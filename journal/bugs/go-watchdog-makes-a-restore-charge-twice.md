# A Go watchdog made a restore charge twice

Script: `go-watchdog-makes-a-restore-charge-twice`

Found by: a tester

**How it showed.** A handler computed for some seconds in two goroutines, drew a key, and charged. It was backed up meanwhile, and then the original got a health check. The restored guest charged under another key.

**The cause.** [A watchdog](go-sleepers-hang-the-guest.md) let the health check in, and a new request begins a new random stream. The restored guest never had that request.

**The mend.** The watchdog was undone, before any release had it.

**The test.** `test_go_lets_no_request_in_beside_a_long_handler_that_crashes`.

**The cost.** The hang that it mended is back.
