# Speeds that left the manual

These tables stood in [the manual](../docs/performance.md) until the last measurements of 0.4.0. The first three sections are of builds of 0.4.0 from before [archivers took turns at the disk](an-archiver-that-writes-once.md#two-files-at-a-time), which they call this release. The others are of 0.2.0, except for the peers', whose build was not recorded.

## What a reply costs

| replies per CPU-second | this release | the last release | this over the last | aim | p99, ms | the last release's p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `dense` | **failed**; **failed**; **failed** | 8,687; 10,259; 9,736 | **none** | 1.5 | **failed**; **failed**; **failed** | **548**; **153**; **281** |
| `dense-compiled` | **failed**; **failed**; **failed** | 8,687; 10,259; 9,736 | **none** | 2.0 | **failed**; **failed**; **failed** | **548**; **153**; **281** |
| `busy` | (10,346); 11,278; 10,830 | 11,391; 11,244; 11,214 | **0.98** | 1.35 | (**30.6**); **25.1**; **30.3** | 23.4; 23.4; **29.1** |
| `uneven` | 6,347; 5,737; 6,080 | 6,304; 5,887; 6,106 | **1.00** | 1.35 | **29.1**; **30.9**; **27.7** | 22.7; 23.2; 22.5 |
| `everyday` | 3,063; 3,094; 3,034 | 2,725; 2,958; 2,987 | **1.04** | 1.4 | 22.0; 22.0; 22.0 | 22.0; 21.8; 21.8 |

The two releases ran alternately, for 12 s, with the same bursts. The ratio is of the medians of undisturbed runs. With its disturbed run, `busy` has 0.96. [The journal](the-baseline.md) says how to build the last release for this. **Every aim is missed.**

**This release fails `dense`.** In five of six runs some requests were refused until the client gave up on them, after 30 s, and in the sixth some were never answered. The last release serves that load, but far beyond 25 ms.

**It also misses the p99 on `busy` and `uneven`,** in all six runs. The last release meets it in five of six. Their guests had 65 to 620 slips in a run, against 0 to 76, and what remains of the miss is not traced.

At 104d239a the p99 was 86 to 255 ms on `busy`, and 32 to 39 on `uneven`. The cause on `busy` was that entries went to archivers in [batches of 1 MiB](an-archiver-that-writes-once.md#batches-of-1-mib-were-a-mistake). They now leave at 128 KiB, and archivers, controller and etcd take 4 to 5 µs more for a reply. **The rows of `dense`, `dense-compiled` and `everyday`, and the table of interfaces, were measured before that change.**

| µs of CPU a reply |  | hosts | gateways | archivers, controller and etcd |
| --- | --- | --- | --- | --- |
| `dense` | the last release | 51 | 38 | 14 |
| `busy` | this release | 43 | 36 | 12 |
| `busy` | the last release | 44 | 37 | 8 |
| `uneven` | this release | 90 | 56 | 18 |
| `uneven` | the last release | 93 | 59 | 12 |
| `everyday` | this release | 192 | 103 | 31 |
| `everyday` | the last release | 201 | 111 | 27 |

With quiet guests a host pays by the tick and hardly by the request: each tick costs a sync, several sleeps, and code that has left the caches.
The last column below estimates the bare system calls, hashes and guest code of this design, with no archive. [The journal](what-a-sleep-costs.md#what-stands-in-the-way) says where the rest goes.

| µs of CPU a reply | this release | the aim | the least possible |
| --- | --- | --- | --- |
| `dense` | failed | 68, or 51 as machine code | 21, as machine code |
| `busy` | 90 | 66 | 33 |
| `uneven` | 164 | 121 | 59 |
| `everyday` | 326 | 241 | 147 |

Hosts, gateways and controller together use 1.4 to 1.6 GiB of private memory in the last three, which by the medians is 2 to 4% more than in the last release.

## Each interface

`benchmarks/cluster/run interfaces --seconds 4` gives the gateways' CPU for a reply, in µs. Each cell is one run. The p99 was 22 to 33 ms.

| | 60 bytes | with TLS | 2 to 8 KiB | with TLS |
| --- | --- | --- | --- | --- |
| HTTP/1.1 | 42 | 45 | 115 | 129 |
| HTTP/2 | 37 | 36 | 123 | 131 |
| HTTP/2, passed on by another gateway | 88 | 87 | 257 | 257 |

## The tail with all nodes on one disk

These scenarios start 15 to 30 large guests just before the load, leave few spare slots, and wipe lost hosts. All hosts and three archivers share one disk. **Each figure is of one run**, on an AMD EPYC virtual machine with 32 cores. The code was this release's, a little before its last changes.

```sh
benchmarks/cluster/run churn sales everyday-kill --seconds 30
benchmarks/cluster/run everyday-slow-host --seconds 120
benchmarks/cluster/run lost-hosts
```

| | p99, ms | aim | the worst guest's | aim | hosts' bytes over the clients' | each archiver's |
| --- | --- | --- | --- | --- | --- | --- |
| `churn` | 22.2 | 25 | 29 | 50 | **15.2** | **1.92** |
| `sales` | **30.5** | 25 | 48 | 50 | **10.0** | **1.51** |
| `everyday-kill` | 22.1 | 25 | **82** | 50 | **10.6** | **1.63** |
| `everyday-slow-host` | **28.5** | 25 | 37 | 50 | **10.0** | **1.67** |
| `lost-hosts` | (**2,051**) | 40 | (**5,611**) | 80 | **14.9** | 1.25 |

The aims for bytes are 7 and 1.5. The runs of 30 s end before most of their large guests store a first snapshot. `everyday-slow-host` had a p99 of 22 ms until those fell due.

`lost-hosts` writes 500 to 900 MB/s, and that disk sustains under 500. Its writes were traced in this run, and an earlier run had a p99 of 8 s. With its files in memory, the p99 was 25.1 ms. [The journal](what-stops-lost-hosts.md) says where the bytes go.

On a machine whose hypervisor takes cores away, the aims are missed by far: with 3 to 12 cores stolen, earlier code had a p99 of 81 ms to 18 s.

## How long a reply takes

A reply waits half a tick on average, then the deadline, and then about 1 ms. So the median of an undisturbed run is 17.5 to 18.1 ms.

| ms | aim | p99 | the worst guest's p99 | the last release's p99 |
| --- | --- | --- | --- | --- |
| `sales` | 25 | 22.4; 22.5; 22.2 | 22.7; 28.9; 27.8 | 22.6; 22.5 |
| `churn` | 25 | (**197**); 22.5; **47.7**; **27.0** | (**530**); **290**; **53.0**; **95.1** | **28.2**; **27.9** |
| `lost-hosts` | 40 | (**250**); (**108**); 32.1; 25.5 | (**630**); (**791**); 36.7; 36.9 | 33.5; 35.7 |

These run for a minute. The last release ran them on another such machine.

## Other clients and settings

- `pipelined` is `busy` with bodies of 60 bytes, on two pipelined connections for each guest. **It misses its aim** of 45,000 replies per CPU-second.
- `one-gateway` is all of `everyday` through one gateway.
- `short-tick` is `everyday` with `--tick 5ms --release at-once`, which has no bound on its leak.
- `low-latency` is two guests at 2,000 a second with the low-latency setting.

These runs take 8 s (`measure settings`).

|  | replies per CPU-second | p99, ms | aim, ms |
| --- | --- | --- | --- |
| `pipelined` | 23,070; 22,621; 24,988 | 21.6; 21.6; 21.6 | 25 |
| `one-gateway` | 3,882; 3,721; 4,090 | **43.8**; **67.1**; **28.0** | 25 |
| `short-tick` | 2,301; 2,523; 2,409 | **12.2**; 12.0; **12.2** | 12 |
| `low-latency` | 2,489; 2,783; 2,668 | 5.3; 5.1; 5.1 | 6 |

## The acquirer

`benchmarks/acquirer/run.mjs --stage-seconds 4 --patience 40 --rate N` takes the example acquirer through an upgrade, a new secret, a killed host and a killed gateway. The times include the issuer's 300 ms. Each row is one run on ten or eleven cores, while the hypervisor took about one of the machine's. No payment was wrong.

| | payments a second | steady p50, p99, ms | p99 in the upgrade | |
| --- | --- | --- | --- | --- |
| Go | 200 | 396, 431 | 890 | passed |
| | 300 | 452, 593 | 2,069 | passed |
| | 450 | 1,967, 48,646 | 56,561 | **failed**, with 3 unfinished |
| Go as machine code | 500 | 542, 672 | 1,258 | passed |
| | 1,000 | 12,946, none | none | **failed**, with 58% unfinished |
| TypeScript | 100 | 424, 437 | 520 | passed |
| | 200 | 1,177, 40,250 | 84,946 | **failed** |

## Overload

`benchmarks/languages/overload.py --seconds 10` offers a ledger twice what its clock allows, and then half. The aim is to keep serving 80%. Each row is one run on ten cores. None refused a request once the load had fallen.

| ledger | its clock allows, a second | served | p99, ms | p50 at half, before and in the 3 s after |
| --- | --- | --- | --- | --- |
| C, with added work | 8,257 | 99% | 139 | 23, 23 |
| Rust | 9,850 | 94% | 211 | 23, 58 |
| SQLite | 13,765 | **55%** | 565 | 33, 38 |
| Go | 4,905 | **60%** | 800 | 23, 27 |
| JavaScript | 3,498 | **43%** | 2,185 | 57, **2,100** |
| JavaScript with Hono | 1,920 | **45%** | 1,687 | 79, **2,100** |

Hosts cannot run the last four at their clock's speed. Each of them still served more here than in the table of languages.

## Restores and large ledgers

These two ran once, side by side, on 20 and 12 cores.

After a lost site, 200 guests of 32 MiB served their state again 41 s after `tercet restore --site` began, from one archiver (`benchmarks/archive/run.py site --mib 32 --archivers 1`).

A large ledger took 5,000 payments and 1,000 reads a second for a minute, was filled in bulk, and took them for another minute. Its files were in memory (`TMPDIR=/dev/shm benchmarks/ledger/run.mjs --gib 2 --size 300 --skip --no-faults`).

| its size | p50, ms | p99 | longest | refused | a host's peak memory |
| --- | --- | --- | --- | --- | --- |
| 0.2 GiB | 18.4 | 23.0 | 159 | 0 | 210 MiB |
| 2.2 GiB | 51.0 | **57.4** | 2,261 | 235 | 269 MiB |

## The peers

|  | offered | served a second | per CPU-second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Tercet | 1,000 | 962; 1,011; 1,002 | 3,004; 4,037; 3,815 | 17.3; 17.2; 17.3 | 21.6; 21.4; 21.4 |
| PostgreSQL | 1,000 | 1,004; 1,020; 1,025 | 795; 730; 758 | 2.3; 2.1; 2.0 | 4.3; 4.0; 4.0 |
| Redis | 1,000 | 1,000; 986; 1,000 | 2,354; 2,529; 2,181 | 1.9; 1.7; 2.0 | 3.9; 3.8; 4.1 |
| etcd | 1,000 | 983; 993; 975 | 355; 360; 328 | 2.3; 2.2; 2.5 | 5.2; 4.4; 5.0 |
| Tercet | 4,000 | 3,945; 4,020; 4,025 | 7,930; 8,476; 7,994 | 17.7; 17.5; 17.7 | 22.0; 22.0; 22.0 |
| PostgreSQL | 4,000 | 3,038; 3,306; 3,188 | 489; 542; 522 | 1,393; 1,044; 1,254 | 2,777; 1,979; 2,393 |
| Redis | 4,000 | 4,011; 3,973; 4,035 | 3,726; 3,743; 3,765 | 2.5; 2.7; 3.0 | 4.5; 5.0; 5.0 |
| etcd | 4,000 | 3,986; 3,954; 4,044 | 865; 743; 782 | 10.3; 3.6; 3.3 | 143; 10.0; 9.5 |
