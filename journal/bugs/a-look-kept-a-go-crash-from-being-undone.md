# A look for results kept a Go handler's crash from being undone

Script: `go-look-keeps-a-crash-from-being-undone`

Found by: a tester of clients and SDKs.

**How it showed.** A Go handler debited the store, allocated 6 MB and exited, while other requests waited for calls. 4 of 60 such requests got 502 in place of 500, and their debits stood. 11 innocent requests got 502. Commit 9f02c04a undid all 60.

**The cause.** It came with [the SDK's look for results](go-sleepers-hang-the-guest.md), every 100 ms. That took its turn when the handler yielded for a garbage collection, and fetched another request's result. A crash after a result is not undone.

**The mend.** Before it looks, the SDK gives the other goroutines 256 turns, so a handler that has only yielded gets to its end. After 2 s, eight turns are enough.

**The test.** `test_go_undoes_a_crash_though_a_result_came_while_its_handler_yielded`.

**The cost.** 256 switches of goroutine in each 100 ms while a call is open. Among goroutines that always have a sleep due, a result comes after about 2 s, where it took 0.1 s, and later if their turns are long. With `Serve` that is now so [only while a crash could be undone](go-look-holds-results-back.md). Guests must be built again.

**What is left.** A handler that yields 256 times, or eight times and for over 2 s, is taken for such a goroutine. If it then crashes after another's result has come, that crash stands.
The script `go-look-outlasts-a-handler-that-yields-often` shows it with 1,000 yields in 30 ms, for 2 requests of 40. The SDK of 9f02c04a undid them all. `test_go_undoes_a_crash_though_a_result_came_while_its_handler_yielded_often` is expected to fail.

**Tried, and not kept.** In a copy of the SDK, the look was skipped if `Serve` had read a request in the last second. That script then had all 60 crashes undone. Nothing else was run on it.
It leaves handlers that take longer, and servers on `Listen`. It reads the clock for each request. And the tests of the look itself would have to be aimed anew, since it would come a second later.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
