# The Go watchdog made a restore charge twice

Script: `go-watchdog-makes-a-restore-charge-twice`

Found by: a tester

**How it showed.** A handler computed for some seconds in two goroutines, drew a key, and charged. It was backed up meanwhile, and then the original got a health check. The restored guest charged under another key.

**The cause.** [The watchdog](go-sleepers-hang-the-guest.md) let the health check in, and a new request begins a new random stream. The restored guest never had that request.

**The mend.** The watchdog [leaves a handler alone for 10 s](go-watchdog-lets-a-failing-upgrade-take-over.md), which has the cost too.

**The test.** `test_go_lets_no_request_in_beside_a_long_handler_that_crashes`.

**What is left.** A request is still let in beside a longer handler, or beside work that goes on after its reply. A garbage collection could do both before there was a watchdog. Never to let one in is the hang that it mends.
`test_go_lets_no_request_in_beside_a_handler_of_over_ten_seconds` is expected to fail.
