# A cover for stalls

Tests: `StallCover*` in `unit.gateway`, and `sim.stolen-cpu`. The figures of real processes are single runs on one machine of 32 cores that other work kept overloaded, with files in memory. They show counts well, and latencies badly.

## The problem

Six benchmark runs of seven had failed while a hypervisor took 2.5 to 16 of 32 cores. Nobody could repeat that at will. So `benchmarks/cluster/run --stalls 60` now freezes each node and client for a third of a minute's time, in stalls of 20 to 300 ms. One stall in ten takes all processes.

We expected refusals, replaced replicas, moved guests and the top rung. `everyday` did fail, but with no refusal, no change of gateway, no election and no guest above 512 ms. It showed two things.

**The busiest guest's requests queued in the client.** The guest gets 2,700 a second, and was served 1,400. The client had 20,000 file descriptors, and gave each of 150 guests the same multiple of its bursts. That left the busiest about 400 connections, of the 1,024 that the scenario allows it. At 290 ms a reply, those carry 1,400 a second. After 70 s a request had queued for 30.

**A minute of stalls left a wait of 36 minutes.** Each guest found its rung by about nine slips, which cost 60 bits. All 150 then waited 256 ms on a calm machine, so the queue went on growing.

## What no schedule can do

Two of three hosts are frozen together a quarter of the time. The meter pays for four misses an hour, so a guest must wait about as long as the longest stall. A client of such a guest needs a connection for each request of 400 ms. We can only avoid the debt, and end the wait with the trouble.

## Options

| option | verdict |
| --- | --- |
| Jump to 256 ms after two charged slips, and come down by the look that ends a lasting trouble | Not built. It would help when only hosts stall. But two brief hiccups would then cost a guest on calm machines 4 to 8 s at 256 ms, and that look is charged. It also goes by 19 steps in 20, so it can end a wait between two stalls. |
| Only drop the wait when the gateway's stalls have ceased | Not built. The debt would still be 60 bits, so each further spell would begin with a slip that brings the top rung nearer. |
| Take the stalls from the lateness of the gateway's ticks | Whether a tick's timer is set can depend on a host, which could then choose whether a stall is noticed. |
| **A timer of its own, and a cover for guests that have begun to pay** | Built. |

The story `stolen-cpu` has the same stalls, and gives the same 60 bits without the cover. Each cell has the median seed of a busy guest, and the worst in brackets. There were 20 seeds of a minute, and 10 of ten minutes.

| a guest is covered if it owes over | p50 amid the stalls, ms | bits after a minute | after ten | p50 10 s later, ms |
| --- | --- | --- | --- | --- |
| never | 340 | 61 (73) | 62 (74) | 336 |
| **16 bits** | 357 | 21 (29) | 22 (36) | 16 |
| 3 bits | 358 | 18 (29) | 21 (36) | 16 |

A quiet guest owes 20 bits with the limit of 16, and 11 with that of 3. We chose 16, which the holds use already, so that one old slip does not delay a guest behind a noisy gateway. We also tried one rung more for a guest that passes 32, 37 or 41 bits under its cover. Hardly any seed gets there.

Tests under stalls found two mistakes in the first version. The status left the cover out of `least_rung`, so a test waited for ever for a guest to come down. And a cover did not lift a slip that was under way.

## Why the bound holds

The bound counts lists of charges, and needs three things.

1. **Nothing is seen that the list and the trusted parties do not determine.** The cover's beginning, rung and end follow from the guest's debt and from the beats that came late. The timer runs whenever a client has called in the last 4 s, and a late beat takes effect on the next tick. No host is looked at. A stall of the gateway was already left out of the bound, and any client can time it.
2. **Every count of one is charged.** Both gates make their tries under a cover as on any rung.
3. **Charges stop at 90 bits.** A cover only raises a rung. The wait that is dropped at its end is that of a guest which owes 54 bits or less, and the next charge restores it.

`leak_costs.cpp` is unchanged. `StallCovers.LetNoHostMoveTheirBeginningOrTheirEnd` tells one scene with and without a host that stalls at will, and compares the rung on every tick. In six fresh seeds each, `key-by-the-prices` got 97 to 106 bits in an hour, `key-on-any-rung` 63 to 84 and `key-in-silent-steps` 48 to 57, all within their earlier ranges. None of those attackers meets a gateway that stalls.

## Results

Each run has 60 s of stalls. The bits and the wait are the median guest's, with the worst in brackets.

| | nodes | client | no request failed | bits | the wait then lasted, s | builds begun |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | before | before | **no** | 59 (74) | 2,181 (3,340) | 26 |
| `everyday` | the cover alone | before | **no** | 23 (44) | 3 (541) | 14 |
| `everyday` | before | mended | yes | 60 (72) | 2,223 (3,179) | 16 |
| `everyday` | after | mended | yes | 22 (33) | 3 (3) | 1 |
| `churn --scale 0.2` | before | before | yes | 61 (69) | 2,321 (2,980) | 12 |
| `churn` | after | mended | yes | 23 (37) | 3 (3) | 1 |

**So the requests were saved by the client's connections, and the cover saves the half hour after.** A wait of over 12 s is worked out from the debt. The fewer builds are [another change's](bugs/stalls-replaced-healthy-replicas.md).

## What stands in the way

- **A client with too few connections still fails.** With 1,024, the busiest guest of `everyday` is served about as fast as it is called, and its p99 was 5 s. Stalls that last many minutes may fail it still.
- **Hosts that stall behind a calm gateway get no cover.** Their guests pay as before. So do guests whose stalls last much over 300 ms, since a cover ends at 256.
- **A guest that owes over 54 bits keeps its wait.**
- **Frozen processes leave their CPU to others,** which a hypervisor does not. The failed runs also had their files on one disk, and three of them ended in refusals. These runs explain only those that ended with a request unanswered.
