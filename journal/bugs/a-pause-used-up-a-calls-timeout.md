# A pause used up the timeout of a call that was answered at once

Script: `call-made-after-a-pause-times-out`

Found by: a tester. Commit 9f02c04a has it too.

**How it showed.** The example `checkout-go` gives its issuer 2 s. A host was away for 4 s, and an order waited behind [another call's result](a-parked-result-timed-out.md).
When the host was back, the issuer approved that order at once. Its client got 502 for good, and the card was charged. With a host away for 3 s at a time and no spare, 190 of 1,600 answers were wrong.

**The cause.** The guest took the order at its anchor, made the call, and ran through the whole pause before the call could leave. So the timer behind its deadline ran out.
Any pause could do that: a lost gateway, a suspension, or a high rung, on which a call waits at the gateway. The SDKs for C and Rust keep no such timer.

**The mend.** The gateway times a call from when it sends it, and always brings a result. The SDKs for Go and JavaScript tell it the time that is left, and then wait for that result, whatever their clock says.
A failure past the deadline is the language's usual timeout. To cancel or abort still ends the wait at once. No node has changed. Four relatives:

- A call whose deadline had passed, but whose timer had not had its turn, was sent. Now it is not.
- A redirect that comes past the deadline has the time anew. Otherwise a charge that is answered with 303 would time out.
- The `WriteTimeout` of a Go server threw the reply away. Connections from `Listen` now ignore it, as no write waits.
- While a Go guest saves, no call leaves, so there the deadline still ends the wait.

**Tests.** `tests/languages/test_timeouts.py`.

**The cost.** Guests must be built again. A call that hangs ends about 20 ms after its deadline, or later on a high rung. After a pause a call can return a response though its context or signal has expired.

**Tried first, and undone.** A guest's monotonic clock stood a little short of each open call's timeout until the result had come, and then caught up. A tester found four new wrong answers, and none needed a fault.
The jump passed other calls' timeouts (`hung-call-times-out-another`), and ended sleeps early (`sleep-ends-early-and-bills-twice`). And the SDKs gave the wrong kind of error (`go-timeout-is-no-deadline-error`, `javascript-timeout-is-a-typeerror`). All four scripts pass now.

## What that left open

All of this but the wait on a rung has [since been mended](../a-clock-that-stands-in-a-pause.md).

The pause counts against any limit that the gateway is not told of:

- A timer that cancels or races the call: `setTimeout` with `abort()`, `Promise.race`, `select` on `time.After`, `http.TimeoutHandler`, or a library that is made of these. So does the write deadline of a server that uses no SDK.
- A deadline that several calls share, a redirect that comes before it included. A later call gets only what the pause has left. If that is nothing, it is not sent.

`test_a_pause_does_not_count_against_a_timer_that_cancels_a_call`, `test_a_pause_does_not_count_against_a_deadline_that_two_calls_share` and `ParkingOfACallingGuest.OpenBug*` are expected to fail.
Commit 9f02c04a has both: on its nodes, the same Go guest gave up its call for a timer and for a `select`, and had no time for its second call.

**Tried second, in a copy of the Go SDK, and not kept.** It had two changes. Each made one of those two scenes give 200, and each broke something worse:

| the change | what else was seen |
| --- | --- |
| When a call is cancelled, the SDK makes a second one, which the gateway refuses at once. If that takes over 250 ms there was a pause, and the first call gets its time again. | That refusal is a result, and [stops the clock](a-parked-result-timed-out.md) while a seat is down. A guest that gave up a hung call after 1.5 s had answered with two seats. Now its reply waited for the third, for all the 6 s that the seat was away. |
| A response that comes over 250 ms past a deadline gives that deadline its time again, for later calls too. | A handler answered "gave up" just after its deadline, and counted on that deadline to stop its worker. The worker then sent the capture. Before, it had not. |

Neither helped a `select` on `time.After`, which the SDK never sees.

The second shows why no SDK can mend this. Two guests make the same two calls under the same deadline. One has told its client meanwhile that nothing will be captured, and the other has not. The second call must leave for one and not for the other.
For a timer the host is as blind. The guest that sends a report at its timer, and the one that gives up its call there, ask the same of it until then. To hold the timer until the call has left breaks "outputs continue" for the first, and to let it fire is this bug for the second.
What is left to try is a monotonic clock that leaves each pause out for good. That changes every guest's time, and needs a new format.

| another way | why not |
| --- | --- |
| Hold back timers while a call is open. | Nothing tells the timer that limits a call from one that must fire. A clock that waits only at the call's own timeout misses all these, whose limit is shorter. |
| Leave requests parked behind a result, so that they get a fresh time. | It would spare only their first calls, and only after 0.9 s. The next call of the request that has that result would fail as before, and so would any on a rung. An entry would have to park some batches and leave others undecided, which the schedule's count of slips does not allow for. |
| Give a fresh time to requests that wait through a failover. | One host could then move a delivery, by going away for a moment. |
| Leave out the time that a guest skips. | The first 2 s of a pause are not skipped, and no rung is. |
| Log when each call left. | The replicas have run past that by then, and the entry that says so would come at the hosts' pace. |
