# A pause uses up the timeout of a call that is answered at once

Script: `call-made-after-a-pause-times-out`

Found by: a tester. **It is open.** Commit 9f02c04a has it too.

**How it showed.** The example `checkout-go` gives its issuer 2 s. A host was away for 4 s, and an order waited behind [another call's result](a-parked-result-timed-out.md).
When the host was back, the issuer approved that order at once. Its client got 502 for good, and the card was charged.

**The cause.** The guest took the order at its anchor, made the call, and ran through the whole pause before the call could leave. So its own timer ran out.
Any pause could do that: a lost gateway, a suspension, or a high rung, on which a call waits at the gateway.

**Tried, and undone.** The gateway times a call from when it sends it, and always brings a result. So a guest's monotonic clock stood a little short of each open call's timeout until the result had come, and caught up when the guest next waited.
The script passed. But a tester found four new wrong answers, and none needed a fault:

- `hung-call-times-out-another`: when one call timed out, the clock jumped past the timeouts of others. 10 of 300 approved orders got 502.
- `sleep-ends-early-and-bills-twice`: a sleep that began while the clock lagged ended early by that much, so a job billed one period twice.
- `go-timeout-is-no-deadline-error` and `javascript-timeout-is-a-typeerror`: the gateway's timeout now came first, and the SDKs gave the wrong kind of error.

The old bug needs a pause, but is not rare then: with a host away for 3 s at a time and no spare, `checkout-go` gave 190 wrong answers of 1,600, and none with that clock.
A clock that never catches up would not have the first two faults, but runs slow for as long as a partner is dead. That has not been tried.

| another way | why not |
| --- | --- |
| Leave requests parked behind a result. | The next call of the request that has that result would fail in the same way, and so would any on a rung. |
| Leave out the time that a guest skips. | The first 2 s of a pause are not skipped, and no rung is. |
| Log when each call left. | The replicas have run past that by then, and the entry that says so would come at the hosts' pace. |

**The test.** `ParkingOfACallingGuest.OpenBug*` is expected to fail.
