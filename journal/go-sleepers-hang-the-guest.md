# Goroutines that sleep in a loop hang a Go guest

Script: `go-sleepers-hang-the-guest`

Found by: a tester of clients and SDKs.

**How it showed.** 100 handlers slept for 1 ms at a time until a call had ended. The guest never took that result, or another request. Two goroutines that work for 2 ms and sleep for 1 ms kept all requests out for ever.

**The cause.** On WASI, Go's runtime asks its poller only when no goroutine can run. Once a round of the sleepers takes longer than their sleep, one always can.

**The mend.** While a call is open, the SDK looks for results every 100 ms by itself. For requests it has a watchdog, in `sdk/go/watchdog_wasip1.go`.
If the poller has brought nothing for 97 ms, though the watchdog's own sleep has ended, it makes the runtime ask, again and again for as long.
The host gives such a look a request only while none is unanswered. After five such rounds the watchdog looks so often that the guest counts as waiting.

An idle guest must have no timer, so the watchdog runs only after the runtime has been woken. The SDK sees requests and results, but not the guest's timers.
So from format 3 the host makes the listener writable whenever a poll's timeout has come. In an older format there is no watchdog.

**Tests.** `test_go_takes_a_calls_result_while_a_sleep_is_always_due`, `test_go_takes_requests_while_a_sleep_is_always_due`, `test_gos_own_server_takes_requests_side_by_side_*`, and `Listening.TheListenerIsWritable*`.

**The cost.** A timer while a call is open, one or two more wakings before a guest is idle, and a switch of goroutines for each timer. Guests must be built again.
A handler that computes for [over 10 s](go-watchdog-lets-a-failing-upgrade-take-over.md), yields meanwhile and then crashes may now have let another request in, and so not be undone.

**What is left.** A server that uses neither `Serve` nor `Listen`. Its runtime asks the host for nothing but the time, so it would hang on any host of WASI.
To hold its clock back until the sleepers are all asleep would hang a goroutine that watches that clock. `test_go_without_the_sdk_takes_requests_*` is expected to fail.
The watchdog also misses sleepers that a timer starts in the few microseconds between its own end and the runtime's next wait.
