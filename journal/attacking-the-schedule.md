# Attacking the schedule

## The problem

The attacks had been tuned against a system that released at the second copy and charged nothing for a cache miss. Against the schedule they were too weak to judge it:
even one copy was decoded at only 70% to 86%. `docs/timing.md` as it was at 19c53e1 has the results. This is how they came about, and the runs that its table leaves out. [Attacking again](attacking-again.md) has what followed.

## Why one copy had become hard to read

We suspected the sender: that its misses were now charged for, or that its own slips had slowed it. So the spy learned shuffled code, the slowest known. One copy was then decoded at 77%, with the sender on rung 0.

The cause was the host's half-millisecond slices. A neighbour used to hold a core for tens of milliseconds. Now it takes turns, and so can only double the time of the receiver's *own* work. With no threshold to find, the steering
had shrunk that work to its least. With the receiver computing for a quarter of the time, one copy is decoded at 96%, and at 95% with cache misses.

That did not help `short-symbols` (77%) or `innocent` (88%) enough, and `large-bodies` (83%) does not compute. We left them.

## What was tried afresh

**Reading the copies' arrival.** The schedule holds what leaves the gateway, but not what reaches it. With replies of 256 KiB, 404s were decoded at 52% in 20 s, which is nothing. With 1 MB they were decoded at 75%, and 2.8 bit/s, in 40 s.
These are the six-minute runs, on 404s, in bit/s with the upper bound.

| attack | runs |
| --- | --- |
| `third-copy` | 1.69 (1.93), 1.36 (1.63), 1.30 (1.59) |
| with the receiver's other requests cut from 400 a second to 20 | 1.53 (1.76) |
| on a gateway of the tenant's own | 0.97 (1.15) |
| `third-copy-short` | 1.07 (1.38), 0.89 (1.29), 0.43 (0.56) |
| `apart-copies`, on the machines of the first run | nothing: every bound is 0.03 or less |

We had expected shorter symbols to carry more. Their replies must be smaller, to stay inside the allowance of bytes.

**Following the ladder.** A receiver that makes half its replies late has used its 62 hiccups within seconds. At first it then steered itself into a backlog of a second, since a long deadline hid that. With its bursts limited to half
of their spacing, it can no longer reach its deadline. But rung 4 costs no speed, and over 400 slips are left there. So `long-bursts` aims at 160 ms. These are the guest's channels.

| symbols | one host | with a second host loaded |
| --- | --- | --- |
| 500 ms | 0.15 (0.24), 0.03 (0.08) | 0.89 (1.10) |
| 303 ms | 0.46 (0.65), 0.29 (0.41), 0.12 (0.22), 0.10 (0.17), 0.03 (0.08), 0.01 (0.05) | 1.83 (2.18) |
| 303 ms, for 14 minutes | | 0.45 (0.77), 0.37 (0.64) |
| 197 ms | three runs, each bounded at 0.04 or less | 0.42 (0.58) |

The best of these got about 1.3 bits from each slip, where the bound allows 27.6. In the two long runs the receiver ended with 534 and 538 slips, and had been on rung 8 and at the top: the budget held.
Through one host the leak should be the difference between the other two hosts, which would explain why it varies so between machines. We did not check that.

## Thought of, and not built

A client that pipelines across a tick reads the gateway's load on the guest's own clock. Joined to the third copy, that might bring one host's timing there. It needs an aim of tens of microseconds, and this network's jitter is hundreds.

## Before the schedule

With release at the second copy and injected faults, no one host was read on the guest's clock on one machine, and reply times carried up to 0.7 bit/s. Across machines they carried 3.3 (481fe46), and two earlier runs
decoded the guest's clock at 66% and 64%. [Ordinary guests then got more](attacking-with-guests.md). The full tables are in `docs/timing.md` as it was at 1633007.
