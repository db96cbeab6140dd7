# Goroutines that sleep in a loop hang a Go guest

Script: `go-sleepers-hang-the-guest`

Found by: a tester of clients and SDKs.

**How it showed.** 100 handlers slept for 1 ms at a time until a call had ended. The guest never took that result, or another request.

**The cause.** On WASI, Go's runtime asks its poller only when no goroutine can run. Once a round of the sleepers takes longer than their sleep, one always can.

**The mend.** While a call is open, the SDK looks for results by itself, every 100 ms, [once the other goroutines have had some turns](a-look-kept-a-go-crash-from-being-undone.md).

**The test.** `test_go_takes_a_calls_result_while_a_sleep_is_always_due`.

**The cost.** A timer while a call is open. Guests must be built again.

**What is left.** New requests still wait until no goroutine can run, so two that work and sleep by turns for ever keep all requests out. `test_go_takes_requests_while_a_sleep_is_always_due` is expected to fail.
The host never hears from such a runtime.

**Tried, and undone.** A watchdog in the SDK made the runtime ask its poller if that had brought nothing for 97 ms. Requests came in. But a guest that looks counts as waiting, so work that would have ended by itself was no longer left alone:
an upgrade [cut a job short](go-watchdog-lets-an-upgrade-cut-a-job-short.md), a failing migration or handler [was not undone](go-watchdog-lets-a-failing-upgrade-take-over.md), and a restore [charged twice](go-watchdog-makes-a-restore-charge-twice.md).
A second try had upgrades discount its looks, and left a handler alone for 10 s. Those three scripts then passed, but a longer handler, or work after a reply, was as exposed as before.
Until it ends, such work cannot be told from work that never will. Lost work and double charges are worse than this hang.

**Later.** [Stated steps](../guests-say-ready-and-saved.md) mended what was left, and replaced the tests that were expected to fail.
