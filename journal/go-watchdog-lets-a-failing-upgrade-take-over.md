# The Go watchdog kept a failing upgrade or request from being undone

Script: `go-watchdog-lets-a-failing-upgrade-take-over`

Found by: a tester

**How it showed.** Two goroutines worked for 1.5 s beside `Serve`, and then failed. As a new program's migration, that came after it had taken over. As a handler, it came after another request had been let in. Either way the guest was held.

**The cause.** It came with [the watchdog](go-sleepers-hang-the-guest.md). After 64 of its looks the guest counted as waiting.

**The mend.** A new program [that has a watchdog](go-watchdog-lets-an-upgrade-cut-a-job-short.md) takes over when it blocks. Its looks count only in the last second of the upgrade's 10, so that one which never blocks can still start.
And the watchdog does not look for 10 s while the last input is an unanswered request, unless the runtime was busy before that came.

**Tests.** `Listening.AServerThatWatchesItsTimersTakesOverByLooksOnlyAtTheLast`, and `test_go_lets_no_request_in_beside_a_long_handler_that_crashes`.

**The cost.** An upgrade to a program whose goroutines never all wait pauses the guest for 9 s. If they begin so while the last request is unanswered, the next waits for up to 10 s, once.

**What is left.** A migration beside `Serve` that fails after 9 s, or a handler that yields and crashes after 10 s, can still leave the guest held. So can a handler of over a second in a guest that is busy anyway. Until it ends, such work cannot be told from work that never will.
`test_go_lets_no_request_in_beside_a_handler_of_over_ten_seconds` is expected to fail.
