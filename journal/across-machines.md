# What separate machines showed

On one machine a frame takes microseconds, a killed process keeps its page cache, and a dead peer's
socket closes. None of that holds on several. [The record of those runs](earlier-fleet-runs.md) has the figures. This is how we got to them.

**Does the power test test anything?** Eight losses of power lost nothing, at the first try. That could
also mean that the machines drop no unsynced writes. So we ran it again with `fsync` and `fdatasync` stubbed out on
the hosts. After one loss all eight guests refused to recover, and the bench failed with 43,104 requests lost.

**Four outputs in five missed their tick.** With 12 hosts 1.1% did. With 60, at the same load for each host,
81% did. Every guest was then sealed on every 2 ms tick (c8eeb9c). The larger cluster has room for many quiet
guests, and a quiet guest costs frames for each request. A round trip had grown from about 1 ms to between 2 and 3, longer than the
tick, so decisions missed the next entry. With 100,000 requests/s on twelve machines:

| timing | frames a reply | missed ticks | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| tick 2 ms, delay 4 ms | 3.12 | 78% | 13.0 | 24.6 |
| the same, half the guests and half the load | 3.87 | 7.3% | 9.5 | 14.4 |
| tick 2 ms, delay 8 ms | 2.80 | 38% | 14.9 | 24.3 |
| tick 4 ms, delay 8 ms | 1.84 | 1.2% | 17.3 | 29.4 |
| quiet guests on every third tick (6b5ec28) | 1.58 | 11% | 15.2 | 21.2 |

We expected a longer delay to be enough. It only halved the misses. The first round trip has to fit in a tick,
whatever the delay. These are single runs of 20 to 30 s.

**Stalls of one second.** In most runs a few guests stalled for almost exactly 1 s, with no fault injected. We suspected
our own back-pressure, whose bound is 1 s, and then the disks. A small probe with none of our code timed
sleeps, syncs and TCP round trips on every machine. Sleeps and syncs never took over 6 ms. But in 40 s, five times,
several of one machine's paths stopped together, for 0.1 to 1 s. The three gateways whose guests stalled for 460 ms or more were on the
three machines with the longest of those stalls. Three replicas hide a stalled host. Nothing hides a stalled
gateway, until it has been silent for 700 ms and is replaced. We left that limit alone: a shorter one would move guests on
every such stall.

**A newcomer on the dying machine.** When a machine was cut off, the first complaint named one of its hosts.
The controller then chose another host of the same machine as the newcomer, since nobody had accused that one yet. It now
looks elsewhere first.

**The bench retried the dead gateway.** One guest of a gateway that was cut off stalled for 4 s, twice the client's
timeout, though the guests had moved within 1 s. The likely cause: the client takes the next gateway from a list that may still name the
dead one. It now skips the one that has just failed.

**A wrong suspect under overload.** At 400,000 requests/s on 60 hosts, 434,753 requests were never answered. Two gateways
were at 95% of a core, and we blamed them. But the stalls were spread over all twelve gateways, and every one of over 4 s belonged to one
generator's machine. All four generators' machines were dropping packets, at 100,000 requests/s each. Later runs gave each at most half of that to start with.

**The same symptom, and this time it was the gateways.** At 2,000,000 requests/s on 600 hosts, requests again went unanswered. Now they
belonged to five generators' machines and two gateways. A gateway that is out of CPU should refuse, and should not let
handshakes crowd out the clients that it has. That was [fixed later](a-gateway-out-of-cpu.md).

**Latency was traded twice.** Sealing quiet guests on every third tick halved the frames, and took most of the 25 ms that we allow at p99. With 60 hosts
we tried a quiet tick of 4 ms instead of 6 (481fe46). p50 fell from 18.6 to 15.7 ms, but the median guest's p99 only from 26.6 to 26.1, and missed ticks doubled to 52%.
So the full run kept the defaults, and missed its p99.

## The second fleet

By c55cac7 a batch took one round trip, and gateways [ticked together](ticking-together.md). Messages for each reply fell from 2.11 to 0.97, and the median guest's p99 from 46.5 to 31.5 ms.

**The machines were most of the noise.** The same 60-host load gave 9,032 replies per CPU-second and a p99 of 24 ms on one set of machines, and 6,761 and 39 ms on another.
The hypervisor was taking three times as much from the second. We now report stolen time beside each figure, and compare only within a set.

**The emptiest machine is the worst place for everything at once.** Eight guests paused for over 2 s, and all eight had their newcomer on the machine that had been cut off earlier. We first
suspected that its paths had stayed down, as one had in the first fleet. But the controller's log showed other builds finishing there throughout. It had come back empty, so it was given 40 of the next
failure's 60 newcomers, and the busiest guests finished last. A machine is now given at most two more builds at a time than the average, if others have room (c6cd923).
Our repeat at full size went wrong, and ran at a seventh of the load. On 30 machines at the full load for each host, the most on one machine fell from 40 to 9, and the longest pause
from 1.5 to 1.2 s. So the crowding came back at that size but the long pauses did not, and it may not have been their only cause.

**That mistake found a worse bug.** To try the fix we restarted the controllers, and nearly all 2,000 guests moved to three gateways. No test had changed the leader of a large fleet.
A new leader gave each gateway 700 ms to call, but 700 handshakes take it a second or more. It took the rest for dead, and handed their guests to the first few through the queue.
We reproduced it with 700 nodes on ten machines, killing the leader three times:

| | guests moved, at each election | longest stall |
| --- | --- | --- |
| c55cac7 | 1,981, 2,001, 2,001 | 18.8 s |
| 4 ms more for each node, until it has first been heard (1,539 guests, half of the load) | 0, 156, 817 | 0.5 s |
| 613011a | 0, 0, 0 | 0.1 s |

We thought the first fix complete. But links still closed, the first of them 2 s after the kill. A node hangs up after 2 s without an answer, and it counted the old leader's silence against the new one.
So it gave up a handshake that had just been done, and had 80 ms to get through the queue again. Now the count starts again with each leader, and a link that closes while the queue may last, 6 ms for each node, is not yet a death.
Having every node keep a link to each standby would avoid the queue altogether. We did not try that.
