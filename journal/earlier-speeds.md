# Earlier speeds

[docs/performance.md](../docs/performance.md) has today's figures. These are the older ones, newest first. The number is distinct, correct replies per CPU-second of all the system's processes.
Except in the first two sections, the bench pipelined its requests, which it now does only when asked, so these figures cannot be set beside today's.

## Release 0.2.0

Here *this release* is 05a062f2 with one archiver, *the last release* 377a8be6 and *the first version* fb40a02, which have none. Runs of 15 s, alternately, on an AMD machine of 32 cores.
Brackets mark a run in which the hypervisor took half a core or more. 0.3.0 [cost 3 to 5% more](what-format-5-costs.md).

| replies per CPU-second | this release | the last release | the first version | this over the last | aim |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 3,288; 3,458; 3,248 | 3,143; 3,187; 3,140 | 1,112; 1,151; 1,087 | **1.05** | 1.5 |
| `uneven` | (6,428); 7,287; 7,602; 6,883; 7,663 | (6,316); (5,815); (7,364); 8,214; 8,233 | 3,561; 3,776; 3,671 | **0.91** | 1.35 |
| `busy` | 13,884; (10,695); 12,973; 13,506; 13,503 | 15,662; (11,595); (13,337); 15,033; 14,401 | 9,049; 8,603; 8,794 | **0.90** | 1.25 |

| ms | aim | p99 | the worst guest's p99 | the last release's p99 |
| --- | --- | --- | --- | --- |
| `everyday` | 25 | 22.0; 22.0; 22.0 | 22.9; 22.7; 28.0 | 22.0; 22.0; 21.8 |
| `uneven` | 25 | (**308**); 22.5; 22.5; 23.4; 22.2 | (**761**); 24.8; 22.7; 27.4; 22.5 | (**4,131**); (**5,193**); (**29.7**); 22.2; 22.2 |
| `busy` | 25 | 24.3; (**149**); 24.8; 23.2; 23.2 | 25.1; (**235**); 25.8; 25.1; 23.6 | **25.8**; (**100**); (**36.2**); **25.1**; **31.5** |

Beside other systems, in runs of 8 s. Tercet ran on another virtual machine than the rest.

|  | offered | served a second | per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Tercet | 1,000 | 991; 986; 1,003 | 3,856; 4,633; 4,163 | 17.3; 17.3; 17.3 | 21.6; 21.4; 21.6 |
| PostgreSQL | 1,000 | 1,002; 1,004; 995 | 901; 881; 853 | 2.1; 2.1; 2.0 | 4.1; 3.9; 3.9 |
| Redis | 1,000 | 984; 1,021; 983 | 2,438; 2,394; 2,321 | 1.8; 1.8; 1.8 | 3.6; 3.8; 3.8 |
| etcd | 1,000 | 1,014; 992; 984 | 347; 357; 354 | 2.3; 2.2; 2.2 | 5.0; 4.7; 4.6 |
| Tercet | 4,000 | 3,986; 3,991; 3,997 | 8,846; 11,127; 10,076 | 17.7; 17.5; 17.5 | 22.0; 21.8; 22.0 |
| PostgreSQL | 4,000 | 3,266; 3,247; 3,199 | 530; 529; 523 | 1,205; 1,178; 1,374 | 2,492; 2,957; 2,743 |
| Redis | 4,000 | 3,988; 3,998; 3,999 | 3,727; 3,602; 3,694 | 2.9; 2.8; 3.0 | 4.9; 4.7; 5.1 |
| etcd | 4,000 | 3,953; 3,956; 4,008 | 784; 753; 770 | 3.2; 3.5; 3.6 | 8.4; 9.5; 9.5 |

## After the host's turn was rebuilt

Three runs of 15 s each on an idle AMD machine of 32 cores, alternately, with one client for both builds.

| scenario | e2d859f | 1633007 |
| --- | --- | --- |
| `everyday` | 3,238; 3,204; 3,276 | 2,408; 2,721; 2,743 |
| `uneven --scale 0.5` | 8,001; 8,305; 8,115 | 7,165; 8,048; 7,667 |
| `busy --scale 0.5` | 15,212; 15,607; 15,050 | 12,503; 14,762; 13,532 |

## When the schedule became the default

[Scheduled release](../docs/schedule.md) had just become the default, and had not been tuned for speed. These are three runs of 15 s each on the 32-core AMD machine, alternating with
the last build that released at the second copy's arrival by default.

| scenario | release | replies per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `small`: 4 guests at 5,000/s | scheduled | 10,647, 11,536, 10,097 | 14.9, 14.9, 14.9 | 18.1, 17.9, 18.1 |
| | the earlier build | 11,597, 12,058, 12,332 | 9.6, 9.6, 9.6 | 12.7, 12.7, 12.6 |
| `uneven`: 200 guests, 100,000/s | scheduled | 6,188, 6,339, 5,909 | **39, 29, 49** | **150, 92, 195** |
| | the earlier build | 7,415, 8,043, 7,667 | 14, 12, 13 | **30, 25.3, 32** |
| `busy`: 40 guests at 5,000/s | scheduled | 12,232, 12,085, 12,080 | **19, 21, 25** | **89, 87, 86** |
| | the earlier build | 13,514, 13,625, 13,488 | 13, 12, 12 | **40, 32, 37** |

A CPU-second gives 11% fewer replies than before on `busy`, and 19% fewer on `uneven`. Hosts now send each guest's outputs as soon as they have them, which
takes more frames, and the interpreter models the caches. How the loss divides between those has not been measured.

`busy` and `uneven` fill this machine, so it often misses a deadline of 10 ms, and guests take the first rungs of the ladder. **Neither meets the p99 of 25 ms, so
by the project's own rule neither run counts.** Leave a cluster room to spare, and let `tercet deadline` say what deadline it can keep.

## Before the schedule

The rest of this page was measured with outputs released at their second copy's arrival, which is now `--release at-once`. That setting has no bound on its leak.

It depends on the machine. We have two kinds of 32-core virtual machine, and on each, all the nodes and the load generator share the cores and one disk.

| | target | Intel Xeon, three runs | AMD EPYC, three runs |
| --- | --- | --- | --- |
| `busy`: 40 guests at 5,000/s | 15,000 per CPU-s | 15,578, **14,877**, 16,657 | **13,447, 13,060, 13,700** |
| | p50 10 ms | **10.2, 10.5**, 9.8 | **12.7, 14.2, 12.1** |
| | p99 25 ms | 19.5, **30.3**, 15.4 | **38.8, 33.1, 39.6** |
| `uneven`: 200 guests, 100,000/s | 8,000 per CPU-s | 9,013, 9,555, 8,939 | **7,618, 7,284, 7,744** |
| | p99 25 ms | 21.2, 20.5, **35.2** | **28.0, 36.2, 38.5** |
| | each guest's p99 50 ms | 27, 28, **88** | 47, **61, 58** |

**Bold is a miss.** On the Intel machine one `busy` run in three met everything, and two `uneven` runs. On the AMD machine both targets are missed, by 11% and 6%,
and so is the p99, so by the project's own rule those runs do not count.

```sh
make && benchmarks/cluster/run busy uneven     # --help lists the other scenarios
```

The Intel figures are from 90d0b7f, in runs of 20 s, and the AMD figures from 3c2bf4f, in runs of 30 s. Payments are about 500 bytes of JSON, with idempotency keys.

Later changes left them as they were. On the AMD machine f933879 gave 13,393, 13,533 and 14,361 for `busy`, with a p99 of 33 to 37 ms, and 7,338, 7,868 and 7,998 for `uneven`, with 29 to 36.
Run alternately with it, 8e54b5c gave 12,765 to 14,006, and 6,996 to 8,101.

## The other targets

One run each, on the Intel machine.

| scenario | target | measured | |
| --- | --- | --- | --- |
| `small`: 4 guests at 5,000/s, audited | p99 25 ms, 1 message a request | p99 12.2 ms, 0.18 messages | met |
| `two-cores`: ten busy guests on one host | keeps up | it lagged 2 ms at most; p99 12.7 ms | met |
| `unprotected`: the busy load on one copy | at most 3x its CPU | 26,806 per CPU-s, so 1.6x to 1.8x | met |
| `benchmarks/etcd/run --rate 12000` | 6x | 1,021 per CPU-s, so 15x | met |
| messages with proposals or offers, busy | 0.3 a request | 0.08 | met |
| `busy-kill`, 20 s | p99.9 300 ms | 78 ms | met |
| `overload`: hosts on two cores | refuses, and keeps 90% | all of 60,000/s; 75,265/s of 120,000 | met |
| `gateway-overload`: a gateway on one core, three runs | the same | 128,085, 127,372 and 133,744/s of 240,000 | **missed**: 89.5, 100 and 85% |
| the same, a quiet guest beside it | is not refused | none refused; p99 18 to 28 ms | met |
| `recovery`: 8 kills of a host of ten replicas | 2 s; median 300 ms for 1 MiB | 518 ms with 64 MiB and a full key table; median 76 ms | met |
| the same, guests on other hosts | p99 25 ms | 17.3 ms | met |
| `slow-host`: 95% of a host's CPU denied | p99 within 10% | 16.8 ms quiet, 17.0 ms slowed | met |

One copy keeps the batches and the log, and its decision takes a round trip, so it is a costlier yardstick than a bare server. etcd's best rate was not searched for.
A refusal costs a gateway about 0.4 of a reply, and keeping 90% would need 0.1: see [the journal](fair-shares-of-a-gateway.md). At 240,000/s few are refused:
the clients queue on their own side, and p99 was 16 s. That load was 1.5 to 1.9 times the gateway's best, not twice. These runs are from d6218b1.

## Against v0.1.0

On the AMD machine, run alternately. v0.1.0 is fb40a02. Its `uneven` and `light` runs have `--connections 64`, or its generator runs out of files.

| scenario | version | replies per CPU-second | p50 ms | p99 ms | late medians |
| --- | --- | --- | --- | --- | --- |
| `busy` | v0.1.0 | 10,593, 10,989, 10,887 | 35, 53, 50 | 224, 605, 649 | 15 to 24% |
| | 3c2bf4f | 13,447, 13,060, 13,700 | 13, 14, 12 | 39, 33, 40 | 0 to 0.1% |
| `uneven` | v0.1.0 | 5,084, 5,178, 5,089 | 68, 69, 62 | 293, 496, 302 | 2% |
| | 3c2bf4f | 7,618, 7,284, 7,744 | 14, 15, 14 | 28, 36, 39 | 0 to 0.1% |
| `light`: 100 guests, 20,000/s | v0.1.0 | 2,049, 1,983, 2,122 | 9, 11, 8 | 238, 143, 104 | 0.3 to 0.5% |
| | 3c2bf4f | 5,529, 5,520, 5,962 | 11, 11, 11 | 18, 18, 18 | 0 |

That is 24% more for busy guests, 48% for an uneven fleet, and 2.8 times as much at light load. Most of it is from [proposing in advance](proposing-in-advance.md).
A quiet guest pays 2 to 3 ms at the median.

The AMD machines differ too. On one whose neighbours were busy, 01d869c had a p99 of 50 to 245 ms, and once 5 s, where the version before it had 108 to 559.

## Where a request's microseconds go

From `perf`, on the Intel machine, at commits from 25e2aa8 to e2b2680. The hosts' figures are for all three replicas together.

| | | `busy` | `uneven` |
| --- | --- | --- | --- |
| hosts | the guest, in the interpreter | 11.0 | 13.1 |
| | its keys, hashes and snapshots | 6.8 | 8.5 |
| | the log: write and sync | 3.4 | 7.8 |
| | frames: TCP and TLS | 3.3 | 9.3 |
| | allocating and copying | 4.8 | 10.8 |
| | the protocol, the loop, waking up, page faults | 5.5 | 15.6 |
| gateway | system calls: one receive and one send for HTTP, and the frames | 13.4 | 17.4 |
| | parsing, voting, replying, allocating | 9.0 | 12.8 |
| | TLS | 1.5 | 2.4 |
| | **all** | **59** | **98** |

On loopback the client's side of TCP, and waking it, are charged to the gateway's send. No function outside the kernel has over 6%.

## Why the AMD machine misses

The same work costs a quarter more there: 44 us in the hosts and 30 in the gateway. With the generator, that keeps about 21 of its 32 cores busy, and since all nodes
tick together they all want them at once. Each of the eight gateways is busy for three quarters of a tick. Twelve gateways gave a p50 of 11.2 ms and a p99 of 27 to 47, for 3% more CPU (2a3dec4).
Its disk alone is not the limit: on a smaller machine of that kind, thirty writers with this load's bytes sync in 1.1 ms.

Much of the tail is spent waiting for a core. In one `busy` run there (2a08bbd), eight of the hosts' threads and seven of the generator's were runnable but not running at the average moment.
The generator sent 10 ms late at p99, and its p99 was 88 ms, though only 0.3% of replies took over 25 ms from the gateway's reading of the request. Without the disk, or without growing key tables, it was no better,
but that machine's neighbours were too busy to say more.

About half the outputs there miss their tick by over 2 ms, and on the Intel machine 6 to 34%. So neither run has all of the timing protection that [timing.md](../docs/timing.md)
measures at light load. Deliveries hardly move: at most 0.2% of medians were late.

[What else was tried](small-gains-not-kept.md) gave 0 to 4% each. Preloading mimalloc gave the most: 7,857 to 8,460 for `uneven` on the AMD machine, against 7,337 to 8,063 without.
