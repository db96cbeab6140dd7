# Attacking again, after the gateway's threads and the ledger's features

## The problem

The published rates were from 79fe001. Since then had come the tick of 8 ms, [overruns](overruns.md), [client threads](client-threads.md), held answers, hops, and upgrades, crashes, backups and files.
So every attack was run again at d733334, on 13 small clusters of virtual machines. [docs/timing.md](../docs/timing.md) has the table. The old one is in that file as it was at 19c53e1.

| bit/s | at 79fe001 | at d733334 |
| --- | --- | --- |
| `third-copy`, on 404s | 1.69 | 0.01 |
| `long-bursts-quick`, worst run | 0.46 | 0.02 |
| `second-guest-long` | 1.83 | 0.06 |
| `same-gateway`, on the guest's channels | 0.32 | 8.28 |
| `same-gateway-paced` | 0.72 | 0.56 and 6.37 |
| `same-gateway-requests` | 0.04 | 1.20 and 1.97 |

So the hosts' channels had closed, and the gateway's had grown. Part of that is a better receiver: pipelined pairs and pings were not read before.

## Uploads woke the thread for everybody

`same-gateway` got 7.1 bit/s from pipelined pairs and 5.9 from pings, but only 1.6 from the guest's clock. An upload kept a client thread from dozing, so it read every socket at once, and a client can tell whether its two requests were read together.

Now a thread that an upload keeps awake sets the other sockets aside until its pass. We chose that over setting them aside between all passes, which would also change how an overloaded gateway behaves. With no bulk under way nothing differs.

| on the same machines, before and after | pipelined pairs | the guest's channels | the gateway's answers | the receiver's slips |
| --- | --- | --- | --- | --- |
| `same-gateway` | 7.13, 0.13 | 8.28, 1.76 | 5.87, 1.00 | 29, 71 |
| `same-gateway`, on other machines | 4.27, 0.03 | 5.74, 1.68 | 5.42, 0.68 | 70, 71 |
| `same-gateway-paced` | 0.06, 0.34 | 6.37, 5.57 | 0.40, 1.19 | 18, 71 |

It did nothing for the paced sender, whose 404s and pings got worse. And the receiver slipped more in two pairs of three. That may be the machines, which were noisier later. Or it may be that uploads now begin on the tick, when the batches leave. We did not separate those.

What is left is mostly the machine: a dedicated gateway beside the sender's leaks as much. A wider place in the tick would hide the shift in releases, but not that in arrivals, so we did not pay its latency.

## Upgrades, crashes, backups and files

Someone who had not written these read them for anything that follows a host's pace. The attacks were short scripts. A threshold was chosen on every other symbol, and scored on the rest.

**An upgrade waited for all three seats to load its module**, or for a second after two had. So a tenant could time the slowest host, as often as it could upgrade. With 20 ms of delay on one host for a 1, an upgrade took 96 ms instead of 73.
All of 135 symbols were decoded, at 6.7 bit/s. Each was a slip, so that was inside the bound and ended with the budget. But one host is meant to tell nothing.

To go on the second seat's word would only have timed that one. So the order is now logged at one of a few fixed times after the gateway heard of it. On other machines, an upgrade then took 582.1 ms for a 1 and 582.6 for a 0, and 48% of 253 symbols were right.
It costs each upgrade half a second or more, during which the guest serves.

**One host makes a backup**, and the tenant is answered after 2, 4 or 8 s. On one busy machine, denying that host 95% of its CPU showed nothing. Pausing it for 2.2 s gave every bit, at 0.29 bit/s, with no slip and so for ever.
Asking all three hosts would not close that, since a tenant can size its state to sit on an edge. To charge a slip would have added a kind to the bound, with a size that is hard to count. So a tenant's backups are rationed.

**A crash is charged a fixed pause, whatever it has to undo.** These are milliseconds of CPU for one request under `tercet run`, on a busy machine.

| the request | without a crash | its virtual time, about | with a crash |
| --- | --- | --- | --- |
| writes a byte to each page of 100 MiB of memory | 8.6 | 10 | 80 |
| the same in a file | 14 | 29 | 95 |
| makes and removes 5,000 files | 27 | 116 | 30 |
| empties a file of 100 MiB, and lengthens it again | 0.3 | 0.8 | 1.7 |

So a large crash is slow code of a new kind, and overruns catch it. In a cluster such a guest's speed had been halved ten times within 33 s, and nothing was decoded, though from only 89 symbols. We left it: only a guest that keeps crashing so is slowed.

## The runs that the table leaves out

The columns are those of the table.

| sender | one copy | (a) | (a) to (i) | (j) to (n) | the best minute | slips, highest rung |
| --- | --- | --- | --- | --- | --- | --- |
| `third-copy`, on a gateway of the tenant's own † | 86% | 0.00 (0.02) | 0.01 (0.03) | 0.01 (0.04) | 0.03 (0.33) | 73, 3 |
| `long-bursts-quick` | 83% | 0.00 (0.02) | 0.00 (0.03) | 0.00 (0.03) | 0.05 (0.50) | 85, 4 |
| `long-bursts-quick` | 97% | 0.00 (0.01) | 0.01 (0.04) | 0.00 (0.03) | 0.03 (0.42) | 82, 4 |
| `same-gateway` | | **1.59 (1.82)** | **8.28 (8.80)** | **5.87 (6.30)** | 7.77 (10.07) | 29, 0 |
| `same-gateway` | | **0.99 (1.18)** | **5.74 (6.26)** | **5.42 (5.84)** | 6.74 (8.32) | 70, 2 |
| `same-gateway` † | | **1.16 (1.37)** | **1.68 (1.92)** | **0.68 (0.88)** | 1.56 (3.07) | 71, 2 |
| `same-gateway-paced` | | **3.65 (3.99)** | **6.37 (7.07)** | **0.40 (0.52)** | 7.11 (9.30) | 18, 0 |
| `same-gateway-paced` | | **0.43 (0.56)** | **0.56 (0.70)** | **0.14 (0.21)** | 0.72 (1.51) | 71, 2 |
| `same-gateway-requests` | | **0.22 (0.31)** | **1.20 (1.46)** | **0.15 (0.23)** | 1.33 (2.35) | 17, 0 |
