# A tenth of the fleet, with the defaults

## The questions, written before the run

On one machine all nodes share the cores, a frame takes microseconds, and a dead peer's socket closes. So these need machines of their own:

1. **Does repair collapse when each node has cores of its own?** On one machine it fed itself once CPU was short. Here a machine is cut off, loses its power or is destroyed with both leaders, and then a zone is cut off, while modules and states of 64 MiB cross a real network.
2. **What are p99, the longest pause and a cold start with the default settings,** beside `--release at-once` on the same machines? Does it pay to keep hosts off the gateways' machines?
3. **How many bits an hour does the meter count for honest guests,** on machines that are really noisy?
4. **What gives first** as all guests are raised towards 5,000 requests a second, with the archive on?

Ten machines of six hosts are the fewest that have the brief's ten guests on each host, in three zones, with room to lose a machine. They cannot answer for the leader's load at 2,000 guests.
Nor can they lose a zone with all 200 guests: the 42 hosts that are left have too few pairs for the placement rule. `tercet plan --hosts 60 --machines 10 --zones 3 --slots 18 --lose-zones 1` leaves 76 of 200 guests paused, 23 of 170, and none of 140. So the zone is cut with 140.

## The first run, at 062d7334

It was made early, so that what it showed could be mended before a second. It had no faults and no meter, so it leaves questions 1 and 3 to the second, and no reply in it was wrong or doubled.

The machines were worse than any before: an idle round trip took 3 ms. A sync took 1.2 ms, or 2.6 on the disk that can lose its power.

| 100,000 requests/s | at once: p50, and the median C guest's p99, ms | the defaults | deadline, ms |
| --- | --- | --- | --- |
| A gateway beside each machine's hosts, on the slower disk | 38, 175 | 135, 454 | 76 |
| Gateways on their own machines, on the faster disk | 23, 57 | 53, 145 | 37 |
| The same, with clients that pipeline | | 51, 69 | 37 |

We changed the gateways and the disk together, so we cannot say what each gained.

**The generator was much of the tail.** With HTTP/1.1 the busiest guests had a p99 of 2 to 25 s, while their neighbours on the same gateway had 100 ms. The likely cause is that a client has connections for 25 ms of its requests, and opens more only four at a time. Pipelining took the overall p99 from 11.5 s to 107 ms. The second run used HTTP/2, which real clients do.

**Every guest that called a partner slipped every 2 s,** with `late-archive`, while the median other guest had no slip. The archive had one fixed tick to answer in, on machines whose hosts needed 37 ms. With an allowance that follows the deadline, ten such guests had 5 slips in 100 s, where they had had 125 in 30.

**Three gateways of ten were emptied,** probably as starved, and stayed empty under overload. Replies levelled off at 245,000 a second.

## The second run

This was 80d794cb with 484307e2 and 6ceedebb, on new machines. [Its figures](#the-second-runs-figures) are below. One more step, at 150,000 a second, had a p99 of 102 ms. The two runs took 111 core-hours.

1. **Repair did not collapse.** When the zone was cut off all 140 guests served again within 7.9 s, and the median one within 0.7.
2. **The median guest's p99 was 62 ms, and 38 at once.** The aim was at most 52. The deadline settled at 33 to 35 ms. The cold start was not measured.
3. **The meter counted 92 bits an hour for the mean guest** of a settled cluster, none for the median one and 1,236 for the worst. In a young cluster's first three minutes the mean was 1,166, and through the faults 424. These are minutes, scaled to an hour. So a budget of 120 an hour would often be exceeded by honest guests on such machines.
4. **The tail gives first,** between 200,000 and 300,000 a second. At 311,000 the generators and the one set of archivers were both full. Naming Tercet's own limit needs more of each.

### The emptiest machine, again

When the leaders' machine was destroyed, six guests paused for 2.1 to 3.1 s. All six had their learner on the machine that had been cut off earlier, and had come back empty. It was sent 29 of 61.
We had [mended this once](across-machines.md#the-second-fleet): a machine with two learners more than the fleet's mean came last. But learners now stay in their zone. Its three machines were soon all over that mean, and then the emptiest won every time.

Now the penalty grows with each two further learners. In a unit test the empty machine got 17 of 24, and now gets at most 11. The same faults were run again on the same machines, in a new cluster. Two controllers were restarted in its first seconds, so that the same machine would lead.

| | learners built | on the emptiest machine | longest pause | guests over 2 s |
| --- | --- | --- | --- | --- |
| before | 61 | 29 | 3.13 s | 6 |
| after | 47 | 19 | 1.44 s | 0 |

That is one run of each, and the second had less to build, so not all of the gain is the change's. The share is still over a third, probably because the fuller machines have few pairs of hosts left.

### Ten guests spent a tenant's ration

Guests in Go, at 50 requests a second, were late on one host after another. Many of these machines warned that they were too slow for the default clock. In three minutes the ten had 158 seats replaced, some back and forth between two hosts, and all ten were slowed.
We first thought that the ration of draws bounded this at eight. But all 200 guests had one tenant, whose ration is then 234, and these ten nearly spent it. The next phase had only five replacements, probably for that reason.

Each guest now has a ration of its own as well. In the repeated run the Go guests had 89 healthy seats replaced in five minutes, under three leaders, where they had had 141 in three. **That bounds the harm, and does not meet the aim of one in a hundred.** The cause stands: an overrun is blamed on a host, though no host is better.

## The second run's figures

Its measurements are in `benchmarks/fleet/measurements` of 3e7b5ea6.

### The machines and the load

Ten machines of 8 cores had six hosts each, in three zones. Three of them also had etcd and a controller. Ten gateways, three archivers and ten generators each had a machine of their own, of 3 or 4 cores.

All were virtual, and slow. Idle, a round trip took 2.9 ms and a sync 1.2. Their traffic went through tunnels that took about a core of each. Processors differed by a factor of two, and some were too slow for the default clock.

Each guest has a module of its own. Of every twenty, one has 64 MiB of state, one is in Rust, one is in Go, and one calls a mock partner. The rest are in C, and take from 170 to 2,700 requests a second, by Zipf's law. Twenty stop and twenty start each minute.
Clients speak HTTP/2 over TLS, send payments of 500 bytes, and try again after 0.5 s. Above 100,000 a second they wait 2 s, and count a refusal instead of trying again. Hosts have 18 slots, and guests have every default.

### The measurements

Each column is one run, with new guests. A *young* cluster has yet to measure its deadline. Only the last column has a ration of replacements for each guest: in the others, few replacements may only mean that their tenant's ration was spent.

|  | at once | young, with the probe | defaults | faults (‡) | a zone | 200,000/s | 300,000/s | 450,000/s | faults, young |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Hosts, guests | 60, 200 | 60, 201 | 60, 200 | 60, 200 | 60, 140 | 60, 200 | 60, 200 | 60, 200 | 60, 200 |
| Seconds | 60 | 175 | 100 | 300 | 90 | 30 | 30 | 20 | 300 |
| Replies a second | 99,848 | 99,761 | 99,719 | 99,702 | 69,774 | 198,461 | 285,640 | 310,715 | 99,752 |
| Refused | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% | 0.3% | 4.5% | 13.7% | 0.0% |
| Wrong, doubled, lost or never answered | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 827 | 0, 0, 0 |
| Generators and starts that failed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Breaches of the placement rule | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| All replies: p50, p99, ms | 20, 44 | 46, 88 | 45, 77 | 44, 84 | 43, 1,264 | 47, 142 | 83, 376 | 314, 19,506 | 39, 102 |
| Untouched guests | 211 | 191 | 220 | 42 | 5 | 202 | 204 | 200 | 51 |
| Their p99, ms (†) | 38.1, 132.0 | 69.9, 209.9 | 62.0, 167.4 | 65.2, 148.2 | 239.9, 336.5 | 78.7, 1,720.8 | 295.7, 3,626.3 | 2,389.7, 30,522.5 | 56.7, 180.6 |
| Their slips an hour (†) | 0, 0 | 269, 686 | 54, 473 | 48, 173 |  | 124, 2,359 | 1,614, 2,483 | 1,705, 3,411 | 181, 516 |
| Their metered bits an hour (†) | 0, 0 | 1,076, 4,337 | 0, 1,236 | 152, 632 |  | 621, 12,724 | 3,600, 11,855 | 4,547, 16,200 | 1,011, 2,131 |
| Deadline, ms (†) |  | 35, 37 | 35, 35 | 33, 33 | 33, 33 | 33, 33 | 33, 33 | 33, 33 | 29, 29 |
| Longest inbound pause, s | 0.00 | 0.01 | 0.02 | 3.13 | 7.45 | 0.00 | 0.02 | 0.00 | 1.44 |
| Longest stall at a client, s | 0.27 | 0.33 | 0.20 | 3.18 | 7.87 | 0.85 | 1.76 | 14.01 | 1.55 |
| Guests suspended, slowed | 0, 0 | 0, 10 | 0, 4 | 0, 13 | 0, 12 | 0, 10 | 0, 20 | 0, 22 | 0, 10 |
| Replicas replaced: all, healthy | 0, 0 | 215, 185 | 5, 5 | 302, 85 | 265, 101 | 4, 4 | 4, 4 | 1, 1 | 441, 160 |
| Changes of gateway | 0 | 64 | 17 | 123 | 120 | 0 | 5 | 0 | 78 |
| Replies per CPU-second | 3,237 | 2,930 | 3,448 | 3,150 | 2,735 | 4,656 | 5,717 | 6,261 | 3,118 |
| Cores: hosts, gateways, archivers | 23.1, 5.7, 1.3 | 25.6, 6.5, 1.3 | 21.5, 5.7, 1.3 | 22.8, 6.7, 1.5 | 18.3, 5.4, 1.1 | 31.1, 8.8, 2.1 | 35.1, 11.7, 2.5 | 30.7, 15.1, 2.9 | 23.4, 6.4, 1.4 |
| Cores: controllers, etcd | 0.49, 0.22 | 0.38, 0.32 | 0.22, 0.24 | 0.32, 0.30 | 0.29, 0.40 | 0.35, 0.25 | 0.42, 0.26 | 0.70, 0.21 | 0.33, 0.34 |
| Busy cores of a hosts' machine (†) | 3.4, 4.3 | 3.5, 4.0 | 3.0, 3.3 | 2.9, 4.0 | 3.1, 3.8 | 3.9, 5.4 | 4.5, 5.3 | 4.1, 4.7 | 3.3, 3.7 |
| Cores stolen from it (†) | 0.54, 1.45 | 0.35, 1.45 | 0.29, 0.84 | 0.20, 0.60 | 0.15, 0.64 | 0.25, 0.96 | 0.13, 0.99 | 0.16, 1.47 | 0.27, 1.04 |
| Generators' lateness at p99, ms | 2.9 | 2.5 | 3.9 | 2.5 | 2.0 | 3.9 | 35.5 | 9,248.1 | 2.7 |

(†) The median, and the worst. A guest is *untouched* if it never had a seat or its gateway on a node that was given a fault. CPU-seconds are those of Tercet's nodes and etcd, without the tunnels.
The metered bits are those that [one host can have told a guest](../docs/schedule.md#the-leak-meter).

(‡) Before learners were spread within a zone. One machine was sent 29 of 61, and six guests paused for over 2 s.

### The faults

| at about | fault |
| --- | --- |
| 20 s | For 40 s: three hosts denied 95% of their CPU, one behind 20 to 40 ms of delay, and one with 50 ms on each sync |
| 90 s | A machine with six hosts is cut off for 30 s. |
| 145 s | Another loses its power, and what it had not synced. It starts again after 15 s. |
| 195 s | A gateway's machine is cut off for 20 s. |
| 250 s | The machine with the leaders of both etcd and the controllers, and six hosts, is destroyed. |

The zone was the largest: 24 hosts, three gateways, an archiver and a controller were cut off for 45 s. The 42 hosts that are left have too few pairs for 200 guests under [the placement rule](../docs/placement.md), so that run has 140.

### The probe

[`tercet leak`](../docs/timing.md) ran inside the loaded fleet. These are the symbols that it decoded, with their bounds, and 50% is chance. `none` and `paper` are the controls that must leak, and `scheduled` is Tercet.

| sender | against | symbols | (a) guest's clock | (c) reply time | (e) own calls |
| --- | --- | --- | --- | --- | --- |
| nobody | scheduled | 200 | 47% (34% to 54%) | 55% (42% to 63%) | 48% (36% to 55%) |
| cpu | none | 200 | 95% (86% to 97%) | 92% (81% to 95%) | 76% (64% to 81%) |
| cpu | paper | 200 | 81% (69% to 85%) | 99% (92% to 100%) | 87% (75% to 91%) |
| cpu | scheduled | 200 | 56% (44% to 63%) | 56% (43% to 63%) | 55% (43% to 62%) |

### What gives first

The tail does. At 200,000 requests a second up to a seventh of the guests are on [a rung](../docs/schedule.md#slips), and at 300,000 most are, and 4.5% of requests are refused.
Replies level off at 311,000 a second, a third of the aim, while the hosts' machines are still half idle. The one set of archivers is then 10 s behind, so calls wait that long. Give a set at most 200,000 requests a second, and a gateway 20,000, on such machines.

The generators were full there too, and sent 9 s late at p99, so that limit is not Tercet's alone. They gave up 827 requests after 30 s, and could not check the replies that followed those.
