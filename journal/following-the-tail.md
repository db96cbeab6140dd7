# Following the tail

The aim is a p99 of 25 ms in five scenarios, and 40 in `lost-hosts`. **It is not met.** All figures are single runs on virtual machines of 32 cores and one disk, with every reply checked, in three series on three machines.

## Where the second copy's time goes

A scratch build stamped each step on the gateway and on its seats. These are medians and 99th percentiles in ms, for the second seat to answer.

| | `sales` | `churn` | `busy --scale 0.5` |
| --- | --- | --- | --- |
| From the tick to the sealing: the secret draw, the pass, and waking the core thread | 0.7, 2.1 | 0.8, 2.1 | 0.9, 3.1 |
| Until the host has read the frame, its doze included | 0.6, 2.3 | 0.6, 2.3 | 0.9, 3.0 |
| Waiting for other gateways' frames | 1.6, 1.9 | 1.6, 1.9 | 0.8, 2.5 |
| The sync, which all hosts ask of one disk at once, and a light guest's run | 1.6, 3.2 | 2.2, 4.3 | 1.2, 2.8 |
| From then to the report | 0.0, 0.1 | 0.0, 0.1 | 0.0, 0.8 |
| **The whole** | 4.4, 6.1 | 5.1, 7.3 | 4.3, 6.4 |

With quiet guests the wait is nearly always whole, since some link that is expected has nothing to send.

## What makes the tail

Most late steps were stalls of the one disk, of 10 to 40 ms, which all hosts met together. They nearly always began in a flush. Some followed 20 MB of snapshots within 50 ms, and others almost none.
A stall of 20 ms was then followed by a hold of 500, which is itself a minute's p99.

`busy` misses with no slip. Its gateways write replies 2.5 ms late at p99, and cut some 30 passes a second short.

## What was tried

| change | p99 in ms, without and with | |
| --- | --- | --- |
| [A deadline that grows only on evidence](a-deadline-that-wandered.md) | `churn` 27.9, 25.8 | Kept. |
| A hold of 64 ms after a lone stall, at any debt, up to 2 s ahead of the whole holds | `sales` 24.4, 22.6; `churn` 28.0, 22.6; `lost-hosts` 41.6, 31.0 | Not kept. It broke the promise that a guest in debt lets go no sooner, and the key attack through two hosts took 182 s and not 285. |
| The same, only while a guest owes under eight slips, and not lengthened by a slip within a hold | Not timed. | Not kept. It still narrows that promise, and `Promises.TwoHostsBehindASlowNetworkMoveTheMedianOfASteadyGuest` failed with it, which was not traced. |
| A long scrub slows beside a busy log | Not timed alone. `churn` read 110 MB/s and not 225, and its syncs' p99 was 4.2 ms and not 4.9, on another machine. | Kept. |
| `deploy` waits for the rung of a heavy start | Not timed alone. The worst guest of `churn` was nearly always a new large one, at 61 to 149 ms. | Kept. |
| A snapshot's writes spread over 0.8 s, and a rest of three times its length | `lost-hosts` wrote as much as before, and its syncs' p99 was 5.6 ms against 5.4. | Undone. |
| A pass of a fifth of a tick | `busy` 27.7, where it had been 24.3 and 25.6 | Undone. |

## Against the last release

The build had all six changes, and the archive on in the first three rows. Those ran for 60 s, and the others for 10 to 12.

| p99, ms | 377a8be6 | this build |
| --- | --- | --- |
| `sales` | 310, while the hypervisor took much CPU, so it says nothing | 22.2 |
| `churn` | **27.6** | **80.8** |
| `lost-hosts` | **43.4** | **56.0** |
| `everyday` | **25.8** | 23.9 |
| `uneven --scale 0.5` | 22.2 | 24.8 |
| `busy --scale 0.5` | 22.7 | **27.7** |

That `churn` had two bouts of stalls, of up to 39 ms. We think that each was several slips in a row, each of which made the brief hold four times as long. The median guest's own p99 was 22.0.

## A p99 of 12 ms for `everyday`

| setting | p99, ms | replies per CPU-second |
| --- | --- | --- |
| `--tick 4ms --deadline 6ms` | 41.6, with 287 slips | 2,157 |
| `--tick 5ms --release at-once` | 12.0 | 2,231 |

The defaults gave 3,079. So 12 ms costs over a third more, and the bound on the leak. The second copy's own p99 is 6 ms, which no schedule can fit into 12.

## Next

Hosts that share a disk stall together, so no third copy helps. Try a disk for each few hosts before anything else. Then split the rung of 32 ms, since one stall of 20 ms puts a quiet guest's own p99 over 50.
