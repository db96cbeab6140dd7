# A stalled gateway leaves an input's timing to two replicas

This is open. It is a relative of [an earlier bug](a-dead-host-left-timing-to-two.md).

**How it showed.** `cluster.dead_host` failed once, in a whole run of CI on a crowded machine. A request that was sent after a host had died got 200.

**The cause.** Before it seals a tick, the gateway waits until its sockets have been read. `Gateway::wait_for_reading` gives that 2 ms by the clock, so a stall of the core thread uses it up.
If the death and the request both fall within the stall, the thread then takes the request from its mailbox, and seals it with the end of the host's link still unread. The dead host's offer still counts.

**The rates.** A run has 12 deaths, and these counts are of runs in which any request got 200. For the last column, a preloaded library made the core thread sleep for 25 ms after a random quarter of its calls of `epoll_wait`.

| code | under stalls of 20 to 300 ms | with sleeps after `epoll_wait` |
| --- | --- | --- |
| ad9d2b0c | 0 of 40 | 7 of 12 |
| With the later work on the gateway | 0 of 40 | 9 of 12 |
| That, with the trial below | not run | 0 of 18 |

So the later work did not bring it. The failure in CI left no trace, and that it had this cause is an inference.

**The trial.** One line in `wait_for_reading`, before `read_by_` is set: `if (!loop_.has_read_links_until(tick)) return now + 1us;`.
We did not keep it, because that wait has no bound. `tick` moves on with the clock, so a gateway whose links are always a tick behind would seal nothing for any guest. It was not measured under overload.

**Next.** Fix the tick when the wait begins, wait for the links until that tick, and seal only the inputs that came before it.

**The test.** `cluster.dead_host` reports one such death in a run as this open bug, and still fails on two. The earlier bug showed after 7 deaths of 24, so most runs would still catch it. No test shows this bug every time.
