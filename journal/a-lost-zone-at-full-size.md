# A lost zone at full size

Tests: `sim.fourth-zone-lost`, `Zones` in `zones_test.cpp`, and `repair_queue_test.cpp`.

[Larger transactions](larger-transactions.md) came after this entry.

The aims were that 2,000 small guests on 600 hosts serve again within 5 s of a lost zone, and within 2 s if they have four replicas in four zones. **Both are missed.**

## What changed

| change | its own gain |
| --- | --- |
| [Gateways follow a directory](a-directory-for-gateways.md) | A repair no longer costs more with each gateway. |
| [The window of repairs](the-queue-of-repairs.md) is one for each host that is up, and not 96 | None shown on one machine, where the leader is the limit. It is for separate machines: there, 8 to 32 learners once ran for nine seconds, while hosts used 123 of their 470 cores. |
| Retirements wait in that queue, behind guests with no gateway | Not measured alone. A zone's 2,000 retirements are 140 transactions, which would have been committed first. |
| A leader that fell silent before the losses is not taken for busy with them | In a unit test, a new leader comes within 1.2 s of etcd's return, and not after 5.05. |
| Four seats that lose one with their gateway get no learner | It spares 490 builds in the second run below. It was found there, and the fleet has not run since. |

## Measured

`benchmarks/fleet/repair zone --module-kib 0` ran once for each column, on a quiet machine of 32 cores. The zone had the leading controller and etcd's leader. Times are seconds since the loss. Every balance was right, and no guest changed its gateway needlessly.

| | three replicas, killed | four, killed | four, frozen |
| --- | --- | --- | --- |
| A new leader | 0.59 | 0.81 | 1.32 |
| Changes of gateway decided: median, last | 1.5, 3.4 | 1.7, 4.7 | 2.4, 3.0 |
| Served again: median, last | 8.1, 11.9 | 1.3, 6.2 | 0.7, 4.6 |
| The leader's cores | 0.84 | 0.79 | 0.76 |
| CPU-seconds: hosts, gateways, etcd | 94, 42, 23 | 44, 29, 13 | 23, 19, 9 |
| Stolen CPU-seconds | 8 | 28 | 0.4 |

An earlier release took 12.4 s with three replicas, on another machine, with a module for each guest and without losing the leaders on purpose.
With 100 guests on 64 hosts and three cores, a frozen zone of four took 1.4 and 2.0 s. With 240 guests on 96 hosts and no leader lost, nine in ten answered 0.8 s after a lost zone, and 0.3 s after a lost host.

## Where the time goes

Only 14 of the 32 cores were busy. **The limit now seems to be the leader's one thread, and its one transaction at a time.** It spent 10 CPU-seconds on 2,672 repairs, and a learner took 1.4 s to be seated where it takes 0.1 s alone. A zone is about 26,000 writes, so over 200 transactions of etcd's 128.

Its profile, with 600 guests, is flat: printing JSON takes 9%, parsing it 10%, sockets 10%, and choosing hosts 3%. So small steps will not do. A repair must write less, as by not rewriting three replica configs for each swap, and the leader must stop parsing its own writes, which come back through two watches.

## Tried, and not kept

These ran one seed of `zone-lost-with-little-cpu`, where the present window served every guest after 6 s.

| window | result |
| --- | --- |
| Also one place for each repair that ended in the last half second | 2.5 s slower |
| 16, and those places | 2.3 s slower, with 49 needless moves |
| Those places, and no slow rise after gateways have lagged | fails |
| Those places, and no regard for lag | fails |

So the lag of gateways and the slow rise stay, and nothing of the queue could be deleted.

## Not built: a second gateway, chosen in advance

A frozen zone leaves 1.3 s before any leader can act. A new gateway then waits 0.4 s for the dead seat, in case another seat denies an input that only those two had. That leaves 0.3 s for 500 changes of gateway, which took 1.3. So by reasoning, only a gateway that takes over with no leader can keep 2 s at this size.
It would need its epoch in each host's replica config beforehand, a rule for who may begin it, and a way for other gateways to find the new owner while etcd is away.

## On separate machines: the questions, written before the run

On one machine the leader shares its cores, and its disk, with 600 hosts and with etcd. So 2,000 quiet guests run on 600 hosts on 30 machines, and each controller has a machine of eight cores.

1. When a zone is cut off with both leaders, is the limit the leader's thread, etcd, or the round trips of a repair?
2. What does quicker JSON gain?

It ran on 69 virtual machines, for 30 core-hours. Each guest took one request a second, and the leader was asked for the whole status each second. Each column is one run, on the same machines. Every reply was right.

| | before | with quicker JSON |
| --- | --- | --- |
| Guests' pauses: half, 90%, the last, s | 7.3, 10.8, 11.9 | 6.0, 9.1, 10.0 |
| Repairs a second, at the peak | 240 | 300 |
| The leader's cores, with its workers | 1.1 | 0.9 |

JSON is now read by simdjson, and printed without building a second tree. Reading it fell to 2% of the leader's thread.

**Two limits now stand side by side, and each would have to rise by over twice for 5 s.**

- **The chain of commits.** A repair is 11 writes, so 300 a second are 26 full transactions, of 38 ms each, one after another. A learner took 0.7 s to be seated at first, and 1.5 s once the window was full. We infer from that, and did not measure, that it mostly waited for its two commits.
- **The leader's thread** was about 80% busy, with a flat profile: deciding seats took 21%, sending 9%, writing records 8%, and looking up nodes' health 8%.

Hosts' machines were a third busy. Several transactions in flight would lift the first limit, and gain a quarter before they met the second.

**A wrong guess.** We meant to put off the commit of each swap, which is 7 of the 11 writes, until no guest waits for a learner. But a guest stays paused until its swap is recorded, since a learner's proposals do not count before that.
