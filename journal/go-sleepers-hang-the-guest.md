# Goroutines that sleep in a loop hang a Go guest

Script: `go-sleepers-hang-the-guest`

Found by: a tester of clients and SDKs.

**How it showed.** 100 handlers slept for 1 ms at a time until a call had ended. The guest never took that result, or another request.

**The cause.** On WASI, Go's runtime asks its poller only when no goroutine can run. Once a round of the sleepers takes longer than their sleep, one always can.

**The mend.** While a call is open, the SDK looks for results every 100 ms by itself.

**The test.** `test_go_takes_a_calls_result_while_a_sleep_is_always_due`.

**The cost.** A timer while a call is open. Guests must be built again.

**What is left.** New requests still wait until no goroutine can run, so two that work and sleep by turns for ever keep all requests out. `test_go_takes_requests_while_a_sleep_is_always_due` is expected to fail.
The host never hears from such a runtime. The SDK could accept on a timer of its own, but then no Go guest would ever be idle, and a crash could be blamed on a request that was taken in passing.
