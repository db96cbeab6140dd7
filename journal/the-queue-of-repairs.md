# The queue of repairs

Scripts: `zone-loss-sets-off-an-avalanche`, `slow-spares-are-tried-in-turn` and `second-loss-pauses-a-large-guest`. Tests: `sim.zone-lost-with-little-cpu`, `repair_queue_test.cpp` and `replacement_policy_test.cpp`.

## The problem

`benchmarks/fleet/repair zone --hosts 240 --machines 39 --gateways 39 --guests 800 --module-kib 0`, on four cores of a busy machine, did not recover within a minute. Seven seats of 800 were replaced, and 763 guests changed gateway where about 270 had to.

We expected records to be the cost. A profile said otherwise: **gateways spent 71% of their time in libcrypto.** Each guest dials its dead host four times a second, and each dial made a TLS key before TCP had been refused.
The starved controllers then answered late, so every node dialled them again after 2 s, which cost more handshakes.

## What was tried

Each row includes those above it, and is one run. The simulator's column is for 360 guests, where 483 moves are needed.

| | real processes: all served after | replicas begun, of 800 | simulator: moves |
| --- | --- | --- | --- |
| Before | never | | |
| No key before TCP connects, no second dial of a link that is acknowledged, and a fixed window of 96 | 24.5 s | 898 | never recovered |
| A repair keeps its place until a later one has succeeded | | | 1,000 or more |
| The window opens from 16, and closes while gateways lag | not within a minute: nine elections | | 583 to 859, and one seed of eight passed |
| Its ceiling rises slowly; learners have 8 s; a busy leader has 5 s | 21.0 s | 832 | under 580, in eight seeds of eight |

The avalanche script then had none of 169 untouched guests down, and 341 changes of gateway where about 340 were needed. Two slow spares cost 2.8 and 3.1 s, where they had cost 4.3. The large guest's script passed, at 0.05 s, though nothing was changed for it: its cause was never seen.

With the planted bug `begin every repair at once`, the story does not recover in 30 s.

On 90 hosts and the same four cores, one run each: a lost machine's 75 guests served again within 1.4 s, three machines' 60 within 1.5 s, and a cold start of 200 guests took 8.5 s. Nothing has run at 600 hosts.

## Wrong guesses

- **A fixed window is enough.** The kernel is fair, so on real processes it was. The simulator's one queue is not: 96 builds made a second of backlog, every transfer timed out and dialled again, and none ever ended.
- **A place can expire after 5 s.** That lifts the bound just when it is needed.
- **A window can reopen quickly.** Most of a repair's cost comes 300 ms after its start, so it overshot each time.
- **The leader would keep its lead.** Starved, it missed pulses. Each election sent every host to a new proxy, whose handshakes starved the next leader.
- **A node 2 s behind etcd is broken.** When a member of etcd went with the zone, hosts were called down 190 times, since they all share the leader's one watch. A node now counts only if it does not advance, and not while many are behind.
- **A link with a backlog is not acknowledged.** What waits for a handshake is a backlog too. So at a start of 240 hosts, links that waited for a busy controller were closed 2,485 times, and the start failed.

## Not built

- **TLS resumption.** After the mends libcrypto is a quarter of the time. By reasoning, those handshakes are mostly between nodes that have never met, which have no session to resume.
- **One channel for records.** The leader now sends a record to all gateways only if its route changed. Each still follows every record in etcd. JSON is 6% of the gateways' time, and etcd 12% of the whole.
- **The end of the storm's cases.** The queue bounds how much is repaired. The storm says whether a slow seat should be repaired at all, which a queue cannot. Two of its cases went: gateways no longer lose their protection after 30 s, and learners are raced in a storm.
  The lasting storm's account with its turns, and the budget for builds on strained hosts, do overlap with the queue. Fault tests specify both.
