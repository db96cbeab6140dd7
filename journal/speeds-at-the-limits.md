# Speeds at the limits

These are the measurements that closed the work on one disk, lost hosts, stalls, overloads and age. Each group ran on a fresh virtual machine with 32 cores and one disk, which ran nothing else. Release 0.3.0 is [6b688480, driven by today's client](the-baseline.md). Both releases had three archivers and ran alternately, and the client checked every reply. Every run is listed, and none was repeated. "Stolen" is the mean number of cores that the hypervisor took.

## The targets

| target | result | |
| --- | --- | --- |
| `dense` is served on one disk. | All three runs served 100,000 a second and refused nothing. | held |
| Its p99 is no worse than 0.3.0's. | The medians are 343 and 155 ms. | **missed** |
| If it offers more than the disk can sync, half of that limit is served, and refusals come within 100 ms. | It did not offer more. [A larger load still fails](the-archives-pace.md#what-stands-in-the-way). | not shown |
| `lost-hosts` has a p99 of at most 50 ms. | 27 to 29 ms | held |
| No guest in it pauses for over 2 s, and no healthy replica is rebuilt. | The longest stall was 1.03 s, and none was rebuilt. | held |
| With a third of the CPU in stalls, no request of `everyday` or `churn` fails. | None failed in five runs. The median guest's wait outlasted the stalls by 3 s, and the worst guest's by 660 s. | held |
| Ten seconds after a threefold overload, a guest has its usual latency. | After 1 to 3 s, in one run of each scene. | held |
| Seven scripts of overloads and repairs exit 0. | They were not run here. [Long overloads](recovering-from-an-overload.md) and [patient crowds](the-price-of-a-handshake.md) still have open bugs. | not shown |
| Replies per CPU-second are at least 0.3.0's. | `everyday` has 1.02 times as many, `busy` 0.996 and `uneven` 0.97. All are within the runs' spread. | **missed** for two |
| The whole fleet repairs a zone in 5 s. | [That has its own entry](the-whole-fleet-at-its-limit.md). | **missed** |
| A cluster is aged by 144,000 stops, or at least by 60,000. | 60,000 | held |
| Within twice a new cluster's: a start and a stop, a failover, a controller's start, the lag of S3. | 1.0 to 1.8 times | held |
| The same for a reply's p99. | 99 ms against 21.6, in a run with 2.3 cores stolen. | **missed** |
| The same for `restore --site`. | Our time limit cut it off. [The archivers alone](an-archive-that-ages.md#measured) take 4.7 times as long with 144,000. | **missed** |
| The nine scripts of age pass, a month's records stop growing, and a test counts a stop's work. | These were not run here. See [the archive](an-archive-that-ages.md) and [the register](the-register-under-churn.md). | |

## Where the work began

At ad9d2b0c, each of these ran once, on a machine that lost many cores. So they overstate what the later changes gained.

| | 0.3.0 | stolen | ad9d2b0c | stolen |
| --- | --- | --- | --- | --- |
| `dense` | failed, at about 65,000 a second | 8.0 | failed, swinging from 0 to 57,000 | 6.5 |
| `lost-hosts`: p99, longest stall | 708 ms, 2.3 s, with one archiver | 6.3 | 20,296 ms, 15.4 s | 3.0 |

## One disk

This was 9aff2f38. The two releases had the same seed in each round, except in `lost-hosts`.

```sh
benchmarks/results/measure dense lost-hosts busy uneven everyday --flag=--archivers=3 \
  --build last=../baseline/build --build this=build
```

| | per CPU-second | 0.3.0 | p99, ms | 0.3.0 | stolen | 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `dense` | 10,877; 9,872; 8,997 | 8,826; 9,983; 9,329 | 343; 343; 152 | 543; 155; 155 | 0.01; 0.01; 0.02 | 0.01; 0.02; 0.01 |
| `lost-hosts` | 1,574; 1,615; 1,540 | 1,477; 1,471; 1,482 | 29.1; 27.0; 26.9 | 155; 155; 338 | 0.01; 0.01; 0.01 | 0.01; 0.01; 0.01 |
| `busy` | 12,141; 12,243; 11,675 | 11,557; 12,200; 12,189 | 22.9; 23.2; 23.2 | 23.2; 22.9; 23.2 | 0.02; 0.01; 0.04 | 0.15; 0.01; 0.01 |
| `uneven` | 7,029; 6,361; 6,258 | 6,737; 6,532; 6,323 | 22.5; 22.9; 23.2 | 22.5; 22.5; 22.5 | 0.01; 0.02; 0.01 | 0.01; 0.01; 0.01 |
| `everyday` | 3,162; 3,007; 2,836 | 3,115; 2,941; 2,805 | 22.0; 22.2; 22.2 | 22.0; 22.0; 22.2 | 0.01; 0.01; 0.01 | 0.01; 0.01; 0.01 |

| `lost-hosts` | this | 0.3.0 |
| --- | --- | --- |
| The longest stall, ms | 1,031; 785; 788 | 1,529; 3,169; 2,040 |
| Healthy replicas rebuilt | 0; 0; 0 | 0; 1, to keep tenants apart; 0 |
| Slips | 86; 60; 119 | 1,434; 1,569; 1,591 |
| Hosts wrote, times what clients sent | 8.7; 8.3; 8.5 | 19.1; 18.1; 18.3 |

`everyday-kill` ran three times on f2a144aa alone. Its p99 was 21.9, 22.3 and 21.9 ms, with 0.01, 0.19 and 0.01 stolen, and it rebuilt no healthy replica. These runs replace three of an earlier build in the manual. One of those failed with 9.3 stolen, and one had a p99 of 273 ms with 5.9.

**What stands in the way of `dense`.** Its guests slip 211 to 326 times in a run, and those of 0.3.0 slip 207 to 335 times. The p99 comes in steps of about 150, 340 and 540 ms, which points to the leak meter's waits. This release was ahead in two rounds of three and has the worse median, so three runs hardly rank the two. It writes 620, 772 and 778 MB/s against 670, 552 and 550, and flushes 2,200 to 2,500 times a second against 400 to 1,500.

**What stands in the way of the cost.** Hosts and gateways cost about what they did, or a little less. The archivers, controller and etcd take 10.0 µs of a reply in `busy` against 7.0, and 13.9 in `uneven` against 11.6.

## Stalls and overloads

This was f2a144aa. [The manual](../docs/performance.md#when-the-machine-stalls) has the commands, and each run's latencies and waits. The third run of `churn` on this release was left out for lack of time.

| | `everyday` | 0.3.0 | `churn` | 0.3.0 |
| --- | --- | --- | --- | --- |
| Bits that the median guest owed as the stalls ended | 21; 20; 20 | 60; 65; 59 | 21; 21 | 63; 63; 63 |
| Guests that still waited for a debt 12 s later | 0; 0; 0 | 150; 150; 150 | 0; 2 | 200; 198; 199 |
| Replicas begun | 0; 0; 1 | 29; 22; 25 | 2; 1 | 26; 25; 23 |
| Stolen | 0.05; 0.01; 0.01 | 0.02; 0.01; 0.05 | 0.02; 0.05 | 0.02; 0.02; 0.02 |

**With today's client, 0.3.0 fails no request either.** The failures had been [the client's lack of connections](a-cover-for-stalls.md). What this release gains is the wait that is left: 3 s in place of 40 minutes. During the stalls it is no quicker, and the p99 of `everyday` is worse, at 3.2 to 5.8 s against 3.1 to 3.7. Its busiest guest is near the limit of the client's 1,024 connections, which may be why. We did not trace that, nor why two guests kept a debt.

The one run of `recovery.py` had no CPU stolen. [Its figures](../docs/performance.md#recovery-from-an-overload) are in the manual too. It serves over 100% because the capacity is only an estimate.

## Age

This was 1530d9f5, with `benchmarks/age/run STOPS --seconds 30`. The last two columns are an earlier run on another machine, whose stolen CPU was not kept.

| | new | 60,000 stops | ad9d2b0c, new | 20,000 stops |
| --- | --- | --- | --- | --- |
| Stolen, over the whole run | 0.04; 0.00 | 2.28 | | |
| A reply's p99, ms | 21.6; 21.6 | 99.0 | | |
| A start and a stop: CPU, ms | 266; 242 | 391 | 270 | 599 |
| Written, kB | 578; 628 | 753 | | |
| Sent, kB | 500; 487 | 551 | 498 | 4,837 |
| The longest lag of S3, s | 0.84; 0.93 | 1.56 | 1.1 | 2.8 |
| A failover, s | 0.82; 0.83 | 0.82 | 0.57 | 1.08 |
| A controller's start, s | 0.39; 0.37 | 0.59 | 0.39 | 8.0 |
| `restore --site`, s | 2.5; 2.9 | cut off | 3 | cut off |
| A controller's memory, MiB | 14; 15 | 60 | 16 | 77 |
| An archiver's memory, MiB | 50; 56 | 180 | 81 | 640 |
| A gateway's memory, MiB | 30; 32 | 35 | | |
| etcd's memory, MiB | 35; 34 | 202 | 35 | 173 |
| etcd's files, MiB | 125; 125 | 565 | 125 | 497 |
| An archiver's files, MiB | 91; 92 | 169 | | |

Ageing ran at a flat 85 stops a second up to 48,000, and then at about 62. At ad9d2b0c it had fallen from 118 to 43 within 20,000. We had counted on 120, so ageing took 761 s of the 865 that the run was given, and the restore had only the last few seconds.

The stolen CPU was not recorded by phase. It may explain both the slower ageing and the p99, but this one run cannot tell it from age. With only the archive aged, by 144,000 stops, [the p99 did not move](an-archive-that-ages.md#measured). A calm run of at least 20 minutes would settle both that and the restore.
