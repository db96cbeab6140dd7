# Speeds before the release

These figures stood in the manual before [its present ones](../docs/performance.md) were taken. "This release" here is a build from before [the archive's cost was traced](what-the-archive-cost-a-reply.md), and "today" is 01c0472. [Older ones](earlier-speeds.md) have their own entry.

The main number is distinct, correct replies per CPU-second of all the system's processes, etcd included. The settings are the defaults: synced logs, TLS between nodes, and
scheduled release. Clients send one request at a time on a connection. Every reply is checked, and a wrong, lost or doubled one fails the run.

The figures are from AMD EPYC virtual machines of 32 cores and one disk, on which all the nodes and the load generator ran together, and nothing else. A cell lists three runs of 15 s, in their order.
None is left out. **Bold is a miss.** fleet.md has separate machines, languages.md other guests than the one in C, and [the journal](earlier-speeds.md) older versions.

| scenario | the load | hosts, gateways |
| --- | --- | --- |
| `everyday` | 15,000 requests/s in bursts, over 150 guests of 30 tenants, most of them quiet. Bodies vary widely, and 5% of requests open a connection. | 45, 6 |
| `everyday-unshared` | The same, but no two guests of a gateway meet on a host, so they share no frames. A large fleet is like that. | 45, 10 |
| `uneven` | 100,000 payments a second of 500 bytes, in bursts, over 200 guests, some of which come and go. | 60, 6 |
| `busy` | 40 guests at 5,000 such payments a second each. | 30, 8 |

`--scale 0.5` halves the guests and the rate, and shrinks the cluster to fit.

## This release

Runs of 10 s, alternately with the last release. This one has its archive on, and that one has none. In this release's third round other virtual machines took a quarter of our cores' time. Its figures are in brackets.

| | replies per CPU-second | the last release | ratio in each round | aim | p99, ms | the last release |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 3,050; 3,492; (2,872) | 3,141; 3,243; 3,155 | **0.97; 1.08; (0.91)** | 1.5 | 22.0; 22.2; (**50.3**) | 22.0; 22.0; 21.8 |
| `uneven --scale 0.5` | 7,422; 7,380; (5,458) | 7,685; 7,918; 7,724 | **0.97; 0.93; (0.71)** | 1.35 | 22.7; **29.7**; (**2,121**) | 22.5; 23.2; **29.4** |
| `busy --scale 0.5` | 13,967; 13,458; (12,168) | 14,127; 15,020; 14,163 | **0.99; 0.90; (0.86)** | 1.25 | 23.6; 24.6; (**45.5**) | **28.0; 25.3; 55.6** |

So this release's savings about pay for the archive with quiet guests, and do not with busy ones. Private memory is up to 7% higher, without the archiver's.
Three more runs gave a p99 of 22.7 to 22.9 ms on `uneven`, and **25.8 to 28.8** on `busy`. With one gateway, `everyday` gave **26.6, 93.2 and 26.6**.

| one run of a minute | the load | p99, ms | the worst guest's |
| --- | --- | --- | --- |
| `sales` | Eight quiet guests jump to 5,000 requests/s, beside a noisy host | 22.3 | 26.0 |
| `churn` | 200 starts and stops a minute, among quiet guests and large ones | **48.7** | **150** |
| `lost-hosts` | Large requests rewrite large states, and a host dies every 10 s. The aim is 40 ms | **81.4** | **94.6** |

## Since the second schedule

The rest of this page was measured under the first schedule, and without the log's MAC or the history of keys. These runs are of commit 3c30056, which has all three. They ran alternately with commit 9deb3af, for 20 s each.

| | replies per CPU-second | at 9deb3af | ratio of the medians | p99, ms | at 9deb3af |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 3,429; 3,824; 3,516 | 3,690; 3,595; 3,666 | **0.96** | 24.6; 21.8; **25.6** | 20.5; 19.9; 19.9 |
| `uneven --scale 0.5` | 8,954; 9,223; 8,667 | 8,796; 8,571; 8,710 | **1.03** | 22.2; 22.2; 22.2 | 20.8; 20.5; 20.5 |
| `busy --scale 0.5` | 15,189; 16,417; 15,167 | 15,400; 15,667; 15,337 | **0.99** | **27.1**; **26.9**; **29.4** | 21.4; 21.4; 21.4 |

The schedule was allowed to cost a tenth, and costs less. The further aims of 1, 1.15 and 1.2 are missed. Two of the `busy` runs had no slip at all, so their tail is probably the gateways' own. We have not traced it.

Each row below is one run of ten minutes. Every reply was right, the deadline ended at 12 ms, and the median guest owed nothing at the end.

| | p50, ms | p99, ms | the worst guest's | slips of all guests | replies per CPU-second |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 17.5 | 22.0 | 22.2 | 31 | 3,487 |
| `uneven --scale 0.5` | 17.9 | 22.5 | **63.2** | 262 | 7,872 |
| `busy --scale 0.5` | 18.1 | **25.1** | 27.4 | 25 | 14,988 |

Before [two stalls were found](stalls-that-come-after-minutes.md), those had a p99 of 29 ms, 368 to 1,100, and 49.

**Large bodies in bursts miss their aim** of 50 ms with no slip. In two runs of `large-bursts`, five guests with bursts of 0.5 to 2 MB had a p99 of 85 to 134 ms, and 4 to 11 slips each. A burst of 2 MB took about 30 ms to its second copy, which is twice what its step is given.
The steps after it were late too. With no other guests to outvote these, the cluster's deadline went to 60 and 76 ms.

**Overload sheds, but misses its aims too.** They are 80% of the capacity at a p99 under 250 ms. These are single runs of commit 18be299.

| | offered | served, of the capacity | p99, ms |
| --- | --- | --- | --- |
| `shedding`: seven hosts on one core | 1.3 times | 103% | 161 |
| | 3 times | 102% | **816** |
| the same hosts, and a client in Node that cannot keep its own pace; two runs | 7,000 a second | the core was **50** and **45%** busy | **1,927**; **2,711** |
| `twice-capacity`: a gateway on one core, and 10,000 connections | twice | **63%** | **399** |
| the same with 20,000 | twice | **63%** | **1,468** |

`shedding` estimates the capacity from the cost of a reply, and so can pass 100%. On a loaded machine it gave 82 to 86% at 279 and 364 ms. Ten seconds after the load had fallen, p50 was within 5 ms of what it had been.

## What does a reply cost?

The aim was 1.7 times the replies per CPU-second of the *baseline*, which is commit 1633007, from before the schedule. **That aim is missed in every scenario.** The baseline and today's code (01c0472) ran
alternately, driven by the same client.

| replies per CPU-second | today | the baseline | ratio of the medians |
| --- | --- | --- | --- |
| `everyday` | 3,223; 3,709; 3,785 | 2,963; 2,779; 2,765 | **1.33** |
| `everyday-unshared` | 3,280; 3,313; 3,396 | 2,462; 2,408; 2,536 | **1.35** |
| `uneven --scale 0.5` | 8,187; 9,158; 8,862 | 8,139; 7,229; 7,434 | **1.19** |
| `busy --scale 0.5` | 14,343; 15,606; 14,596 | 14,390; 13,103; 14,222 | **1.03** |
| `uneven` | 7,710; 8,524; 8,093 | 7,162; 7,037; 7,179 | **1.13** |
| `busy` | 12,331; 13,268; 13,465 | 12,942; 12,927; 13,406 | **1.03** |

On `busy` the difference is within the spread of the runs. The ratio itself varies from one machine to the next: [an earlier series](earlier-speeds.md#after-the-hosts-turn-was-rebuilt) gave 1.19 for `everyday`, and 1.06 and 1.12 for the two halves.
These ratios may be a little high, since other virtual machines took more from the baseline's rounds: its cores waited 44, 116 and 22 s in all for the physical machine, and today's 56, 8 and 7 s in rounds a quarter shorter.

```sh
make && benchmarks/cluster/run everyday everyday-unshared uneven busy --seconds 15     # --help lists all scenarios
benchmarks/cluster/run uneven busy --scale 0.5 --seconds 15
TERCET_NODES_BUILD=OTHER/build benchmarks/cluster/run everyday --seconds 15            # another checkout's nodes
```

The baseline's nodes tell their CPU time only for the operator's token, which today's client does not send to a node. So the client of this comparison was built with one line of
`src/tools/client/messenger.cpp` changed, to send `token_` to every node, and was named in `TERCET_BUILD`. Use such a client only on a cluster made for the benchmark.

### Beside a skeleton

To learn what this design must cost, we ran a skeleton of it in the same series. It is a prototype outside this repository, with only a request's path: HTTP, batches, encrypted frames, three synced logs, the baseline's replica and a vote.
It has no medians, schedule, recovery, limits or etcd. Its load has no bursts or new connections, its bodies are all 500 bytes, and its runs took 5 s.

| in the shape of | the skeleton, per CPU-second | Tercet's median, as a share |
| --- | --- | --- |
| `everyday` | 6,599; 6,378; 7,929 | 56% |
| `uneven --scale 0.5` | 16,364; 15,736; 19,167 | 54% |
| `busy --scale 0.5` | 21,332; 21,235; 23,797 | 68% |

The last row is rough, since the skeleton served only 55,000 to 57,000 of the 100,000 requests/s. Its clients all share one core. At the full sizes it served 29,000 to 46,000 a second, which allows no comparison.

### Where the CPU goes

| microseconds for each reply, the median | three hosts | the gateway |
| --- | --- | --- |
| `everyday` | 184 (the baseline: 248) | 82 (107) |
| `uneven --scale 0.5` | 74 (91) | 38 (42) |
| `busy --scale 0.5` | 39 (42) | 29 (28) |

Little of it is the guest's own code. With quiet guests, a host is paid for by the tick and hardly by the request: [a turn](a-hosts-turn.md) costs about 300 microseconds, whatever is in it. Half of that is the kernel's, for
five sleeps and the sync of the log. The rest is code and memory that have [gone cold](cold-replicas.md) since the last tick. About 40% of a gateway's time goes in sending.

Fewer turns would be cheaper, but [the tick of 8 ms](one-tick-and-standing-offers.md) is the longest that divides a second and keeps the median latency under 16 ms. A host that woke once a tick, by the clock, would save about 8%, and make
slips several times as common. The baseline also did less: it kept no schedule, set no savepoints for crashes, and had no [model of the caches](charging-for-locality.md) in its guests' clock.

### Do pipelining and HTTP/2 help?

Yes, for busy guests. Most of what a gateway spends on a request is the kernel's read and write, and requests that share a connection share those. On `busy`, a reply to clients that pipeline costs the cluster about a quarter less CPU,
and one over HTTP/2 about a seventh less. On `everyday` neither saves anything, since a quiet guest seldom has two requests in one tick.
The price is looser timing, and in HTTP/1.1 a slow reply holds up those behind it.

## How long does a reply take?

A reply waits half a tick on average, then the deadline, which was 10 ms in these runs and is now at least 12, then about 1 ms for its place. So the baseline, which waited for no deadline, has the lower median. These are the same runs, in ms.
The aims for `everyday` are a p50 of 16, a p99 of 25, and 35 for the p99 of the worst guest. The other scenarios are held to the p99 of 25.

| | build | p50 | p99 | the worst guest's p99 |
| --- | --- | --- | --- | --- |
| `everyday` | today | 15.7; 15.7; 15.6 | 20.1; 19.9; 19.9 | 20.8; 31.5; 20.8 |
| | baseline | 11.5; 11.8; 11.5 | 17.2; 17.3; 17.2 | 18.2; 19.0; 29.7 |
| `everyday-unshared` | today | 15.7; 15.6; 15.7 | 19.9; 19.9; 19.9 | 20.5; 20.5; 20.8 |
| | baseline | 11.7; 11.8; 11.5 | 17.2; 17.9; 17.0 | **55.6; 87.0**; 18.1 |
| `uneven --scale 0.5` | today | 16.0; 15.9; 15.9 | 24.3; 20.5; 20.5 | 35.2; 21.0; 21.8 |
| | baseline | 11.5; 12.9; 11.9 | 20.5; **78.7; 64.5** | 57.3; 124; 260 |
| `busy --scale 0.5` | today | 16.5; 16.3; 16.3 | 21.8; 21.4; 21.4 | 22.9; 22.2; 21.8 |
| | baseline | 10.2; 11.1; 10.2 | 20.1; **63.9; 25.6** | 23.4; 122; 146 |
| `uneven` | today | 17.9; 16.3; 16.8 | **6,089; 65; 2,142** | 11,397; 176; 8,126 |
| | baseline | 19.7; 27.4; 15.9 | **1,755; 4,049; 153** | 1,863; 8,126; 343 |
| `busy` | today | 59.0; 23.2; 29.7 | **3,815; 327; 50** | 5,910; 458; 92 |
| | baseline | 22.7; 32.5; 16.2 | **957; 1,670; 53** | 1,100; 1,755; 83 |

**One machine does not carry `uneven` or `busy` at full size, with either build.** With the generator they keep about 17 and 23 cores busy on average, and all nodes tick together, so they want them at the same moments.
With today's code the one disk takes about 400 and 550 MB/s, with up to 1,950 flushes a second. We have not told those two limits apart. The generator itself ran late in 10 of those 12 runs. Today 4 to 43% of the replies missed their
tick there, against 0.7% at most at half the size. Leave a cluster room to spare, and let `tercet deadline` say what deadline it can keep.

## And with faults, large state, or other clients?

This series is of 1f0a464, on a second machine of the same kind. Its first round was undisturbed. In the second and third, other virtual machines competed for the physical one: our cores waited 26 and 14 s for it, against 1 s, and
the generator's own work for each request cost up to two thirds more. Most aims were then missed. We take that competition for the cause, but have not repeated the series to prove it.

| | aim | p50 | p99 | the worst guest's p99 | replies per CPU-second |
| --- | --- | --- | --- | --- | --- |
| `everyday-kill`: a host of the busiest guest is killed | 16, 25, 35 | 15.6; 16.0; **16.5** | 20.1; **34.5; 90.5** | 23.4; **197; 407** | 4,238; 2,857; 2,296 |
| `everyday-slow-host`: it is denied 95% of its CPU | 16, 25, 35 | 15.6; **16.5; 16.7** | 19.9; **85.2; 98.0** | 20.3; **140; 182** | 3,989; 2,697; 2,495 |
| `everyday -- --http2` | 16, 25, 35 | 15.7; **16.5; 16.5** | 21.2; **36.6; 40.0** | 23.4; **68.5; 64.5** | 3,878; 2,433; 2,646 |
| `everyday -- --pipeline 32` | 16, 25, 35 | 15.6; **16.5**; 15.6 | 19.9; **34.5**; 19.9 | 20.5; **42.5**; 21.6 | 4,055; 2,461; 3,653 |
| `large-state`: four guests at 1,000/s each rewrite 64 MiB every 2 s | p99 40 | 15.4; 15.9; 16.2 | 19.5; 34.5; 36.6 | 19.7; 34.8; 48.8 | 2,694; 1,925; 1,640 |
| `low-latency`: two guests at 2,000/s, with a tick of 1 ms | p99 6 | 4.4; 4.8; 4.6 | 5.1; **10.2; 7.8** | 5.1; 10.3; 8.0 | 3,106; 1,698; 1,652 |

The longest stall at a client was 130, 255 and 513 ms with the kill, and 36, 110 and 180 ms with the slow host. Neither HTTP/2 nor `--pipeline` saves anything that shows through the spread of these runs. The bench pipelines only when all of a guest's connections are waiting, which is seldom at this latency.
schedule.md has the low-latency setting, and what it costs in CPU and in leak. The same series measured one gateway under a flood, and other systems.

```sh
benchmarks/cluster/run everyday-kill everyday-slow-host large-state low-latency --seconds 15
benchmarks/cluster/run everyday --seconds 15 -- --http2
```

## How much memory?

This is the private memory of all hosts, gateways and controllers together, in MiB, as the mean over a run of the first series. The aim was no more than the baseline's. Clusters with many quiet guests take 14 to 19% more.

| | today | the baseline |
| --- | --- | --- |
| `everyday` | **1,224; 1,245; 1,241** | 1,063; 1,068; 1,058 |
| `everyday-unshared` | **1,286; 1,283; 1,284** | 1,084; 1,107; 1,108 |
| `uneven --scale 0.5` | **1,501; 1,531; 1,533** | 1,274; 1,302; 1,288 |
| `busy --scale 0.5` | 1,488; 1,482; 1,501 | 1,579; 1,696; 1,599 |
| `uneven` | **2,916; 2,944; 2,889** | 2,598; 2,554; 2,545 |
| `busy` | 2,901; 2,966; 2,941 | 3,320; 3,265; 3,379 |

`benchmarks/cluster/run steady --seconds 3600` shows whether memory grows over an hour. One run, of c3e3cdb, had every reply right. These are the means of each ten minutes, in MiB.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| twelve hosts | 152.0 | 155.9 | 157.0 | 157.8 | 156.8 | 157.7 |
| two gateways | 42.0 | 46.2 | 48.1 | 48.2 | 48.5 | 48.6 |
| the controller | 6.3 | 6.3 | 6.3 | 6.3 | 6.3 | 6.3 |

Over the last half hour the hosts are flat, and the gateways rise by 0.4 MiB. Builds and tests overloaded that machine for much of the hour, and the run's p50 was 44 ms and its p99 169.

## Other systems, beside 9f02c04a or earlier

These are three runs of 10 s at 4,000 payments a second, in the second series of performance.md, whose later rounds were disturbed by other virtual machines.

| | payments a second | per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Tercet | 4,040; 4,008; 4,008 | 8,672; 7,484; 10,244 | 15.9; 16.0; 15.7 | 20.1; 57.8; 19.9 |
| PostgreSQL | 2,602; 1,942; 3,114 | 417; 333; 512 | 3,278; 4,345; 1,724 | 5,510; 7,631; 3,254 |
| Redis | 3,988; 4,017; 3,993 | 3,385; 3,431; 3,778 | 4.9; 8.4; 2.8 | 12.4; 26.4; 4.7 |
| etcd | 3,997; 4,016; 4,018 | 654; 645; 793 | 5.8; 5.8; 3.2 | 17.0; 18.1; 9.1 |

PostgreSQL did not keep up with this rate, so its latency is that of a growing queue, and its cost is that of a server under overload. Neither says what it does at a rate that it can carry.

## A gateway's threads

```sh
benchmarks/cluster/run flash-sale twice-capacity cores
```

These are the three rounds of the second series of performance.md, of which the later two were disturbed by other virtual machines. **Bold is a miss.** No client pipelines.
In the first two scenarios, clients open a new connection whenever all of theirs are waiting, and retry after 1 s.

They are from before [late refusals](late-refusals.md), which that page measures, and `twice-capacity` then had only its flood on 20,000 connections.

| scenario | | aim | measured |
| --- | --- | --- | --- |
| `flash-sale`: ten idle guests each get 5,000 requests/s for 10 s | their p99, ms | 50 | 23.2; 47.9; 22.7 |
| | the p99 of the gateway's other guests, ms | 25 | 22.5; **40.8**; 22.7 |
| | requests that were retried, refused or answered wrongly | none wrong | 0; 0; 0 |
| `twice-capacity`: a gateway on one core is offered twice its best for 10 s | its best, replies a second | | 44,776; 29,774; 37,437 |
| | the share of that which it keeps | 90% | **85%; 67%**; 97% |
| | a quiet guest's p99 before, ms | | 19.4; 19.5; 19.7 |
| | during the flood | | 58; 599; 55 |
| | during the flood, if it has yet to connect | | 2,058; 203; 265 |
| | from 2 s after it | as before | 19.5; 19.7; 19.4 |
| `cores`: the most that one gateway serves | replies a second on one core | | 43,219; 41,773; 50,777 |
| | on four | | 95,709; 91,727; 121,658 |
| | as a multiple | 3.2 | **2.21; 2.20; 2.40** |
| | with 15,000 connections, as a share of its best | 90% | 100% each time, on one core and on four |

On four cores the gateway's threads together kept only 2.7 to 2.9 cores busy, and the core thread was busy for two thirds of the time. On another machine, nearly idle, three runs of 8 s gave **2.95, 3.06** and 3.22 times, at 170,000 to 177,000 a second on four cores.
Run alternately with them, d733334 gave 3.46, 3.84 and **3.11**, at 197,000 to 198,000. So about a tenth has been lost since that commit, and we have not found where.
There `twice-capacity` kept **89%**, 108% and **75%**. [Ending a flood](ending-a-flood.md) says where the share is lost at twice the capacity, and why a new connection has to wait.

## Machine code

`benchmarks/languages/run.py --machine-code --cores 10 --deploy=--rate-limit=20000`, on the machine and with the ledgers of languages.md. Each figure is from one run.

| ledger | `--mips` | offered a second | p99 in 10 s, ms | p99 in 120 s, ms | replies per CPU-second | interpreted, at its lower rate |
| --- | --- | --- | --- | --- | --- | --- |
| Rust | 1,664 | 10,000 | | 30 | 5,640 | 2,860 |
| SQLite | 1,664 | 10,000 | | 29 | 5,640 | 2,330 |
| Go | 2,600 | 5,000 | 29 | 100 | 2,120 | 1,080 |
| Go, checking an RS256 token | 2,100 | 5,000 | fell behind | fell behind | 1,360 | 720 |
| JavaScript with no framework | 1,664 | 5,000 | 100 | fell behind | 1,650 | 570 |
| JavaScript, with Hono | 2,600 | 3,000 | 62 | fell behind | 1,210 | 360 |

**None meets the target, a p99 of 25 ms.** The last four show the best of three speeds. They take 0.5 to 0.8 ns of a host for each counted instruction, where 1,664 mips allow 0.6. The last three need 75% of a core or more at those rates.
