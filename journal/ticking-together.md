# Ticking together

A host waits a moment for its gateways' frames, and syncs them as one. That works when they tick together, as on one machine, where they share a clock.
On separate machines each gateway ticked by the time since its own machine started. We suspected that this was why a reply cost more as the fleet grew:
at 60 hosts there were 0.2 syncs for each reply, where one sync for each host and tick would be 0.12.

We considered three ways to a common phase. A gateway could follow its hosts, but then a host could move the tick, and with it every guest's timing.
It could follow the leading controller, which needs a clock protocol of our own. Or it could follow the calendar, which real fleets already keep in step.
We took the last. A process shifts its monotonic clock once, at its start, so that its seconds begin with the calendar's (`base/clock.h`). NTP slews both clocks alike, so the shift stays right.
Nothing is paced by the calendar, and a wrong one costs only the saving.

We measured 60 hosts on ten machines at 101,000 requests/s, with chrony, in alternate runs of 20 s (2a3dec4). The last column is the median guest's.

| delay, ms | replies per CPU-second: apart, together | missed ticks: apart, together | p99, ms: apart, together |
| --- | --- | --- | --- |
| 0 | 7,663, 9,081 | 52%, 78% | 19.5, 21.6 |
| 0, again | 7,641, 9,113 | 53%, 73% | 19.7, 21.6 |
| 0.5 | 7,642, 9,438 | 42%, 65% | 20.5, 21.8 |
| 0.75 | 7,755, 9,032 | 47%, 64% | 20.3, 21.8 |
| 1 | 7,742, 9,628 | 36%, 64% | 21.2, 22.0 |
| 2 | 7,870, 9,165 | 40%, 65% | 23.2, 23.9 |
| 3 | 7,757, 8,862 | 44%, 73% | 24.6, 25.1 |

Syncs fell from 0.20 a reply to 0.10, and a host's CPU by about a quarter. **It is not free.** p99 rose by 0.5 to 2 ms, probably because all frames now cross the network
in one burst. We kept it, for 14 to 24% more replies per CPU-second. We tried to compare the two at 600 hosts as well, but in both runs many generators failed to start, so they say nothing.

Agreeing only on the 5 ms tick, and not on which ticks are even, should halve the bursts of quiet guests. Two runs gave 8,481 and 9,121, with a p99 of 21.8 and 21.0 ms.
That is within the noise, so we kept the simpler rule.

**A wrong guess: more delay would mean fewer missed ticks.** It only added to the latency. A host's idea of the gateway's clock trails by the trip one way, and its copy takes the trip back.
So the copy arrives a round trip after its tick however early it was ready, and the counter allows 2 ms. On this network it mostly measures the network.

**What it broke.** The audit compares times between the processes of one machine, and each now had a slightly different shift. Records are stamped with the clock beneath it (90d0b7f).
