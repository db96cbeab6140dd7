# A pause used up the timeout of a call that was answered at once

Script: `call-made-after-a-pause-times-out`

Found by: a tester

**How it showed.** The example `checkout-go` gives its issuer 2 s. A host was away for 4 s, and an order waited behind [another call's result](a-parked-result-timed-out.md).
When the host was back, the issuer approved that order at once. Its client got 502 for good, and the card was charged.

**The cause.** The guest took the order at its anchor, made the call, and ran through the whole pause before the call could leave. So its own timer ran out.
Any pause could do that: a lost gateway, a suspension, or a high rung, on which a call waits at the gateway.

**The mend.** The gateway times a call from when it sends it, and always brings a result. So from format 3 a guest's monotonic clock stands a little short of each open call's timeout, until the result has come: by an eighth of the timeout, and 0.5 s at most.
It catches up when the guest next waits. See `src/guest/replica/call_clock.h`. That needs no new module, and follows from the guest's own calls and inputs, so it tells nothing of hosts.
The JavaScript SDK told the gateway a minute for every call. It now tells it what is left of an `AbortSignal.timeout()`.

| another way | why not |
| --- | --- |
| Leave requests parked behind a result. | The next call of the request that has that result would fail in the same way, and so would any on a rung. |
| Leave out the time that a guest skips. | The first 2 s of a pause are not skipped, and no rung is. |
| Log when each call left. | The replicas have run past that by then, and the entry that says so would come at the hosts' pace. |

**Tests.** `AGuestWithACallOpen.*`, `ParkingOfACallingGuest.DoesNotUseUpTheTimeout*`, and `test_a_pause_does_not_count_against_a_call_that_is_made_in_it` in `tests/languages/test_checkouts.py`.

**The cost.** While a call is in the last eighth of its timeout, or overdue, the guest's other timers wait too. If every call takes nearly all its time, or a rung keeps each for longer, the clock runs slow until that ends.

**Still open.** A guest that gives up sooner than it told its gateway still counts the pause, as does a JavaScript guest that has not been built again. No host can tell such a timer from one that must fire.
`ParkingOfACallingGuest.OpenBug*` shows it.
