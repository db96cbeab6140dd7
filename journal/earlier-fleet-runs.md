# Earlier runs of the fleet on many machines

600 hosts and 2,000 guests on 100 machines gave 1,008,558 verified replies a second for 390 s, while guests came and went
and three machines failed. Every run on this page was of a commit before 9f02c04a.

| aim | result | | the run before (481fe46) |
| --- | --- | --- | --- |
| Every reply right, nothing acknowledged lost | 395,358,497 requests: none wrong, lost or doubled | held | 334,761,417: none |
| The placement rule unbroken | no violation in 443 samples of status | held | none in 365 |
| A probe beside a noisy host at chance | on the guest's clock, yes. Reply times leak, unless release is scheduled | held in part | the same |
| p99 at most 25 ms for guests that no failure touched | the median guest's p99 was 31.5 ms | **missed** | 46.5 ms |
| No inbound pause over 2 s | eight guests, the longest for 3.6 s | **missed** | four, 4.4 s |
| Replies per CPU-second within 25% as it grows | 8,171, which is 10% below 60 hosts | held, [with a caveat](#in-steps) | 6,371, and 25.3% below 12 hosts |

Figures are from commit c55cac7, with default settings, TLS everywhere, fsync, NTP and three etcd members, unless they say otherwise.
Each is from one run. Several faults that we found on this fleet were [mended afterwards](#changed-since). **The full run was not repeated**, but [a tenth of it](#a-tenth-of-the-fleet-on-later-code) was,
with harder faults. There no pause was over 0.6 s, and the median untouched guest's p99 was 23.4 ms.

## The test machines

They were virtual, with 8 cores, and shared with strangers. In the full run the hypervisor took 0.06 cores from the median machine, but over 0.4 from 14 of them, and 1.6 from the worst.
Their network is slow. It runs through tunnels that use each machine's own cores: at the full load, tunnels and kernel threads took about 1.8 cores of a machine, and Tercet 1.2.
A round trip takes 1 to 2 ms on an idle path, and grows with the load. Now and then several of a machine's paths stop for up to 1 s,
which a bare TCP probe sees too. A sync takes about 0.5 ms.

## In steps

Each host has the same load at each step. Each machine has one gateway. Payments are of about 500 bytes, and shared out by Zipf's law.
CPU-seconds are those of Tercet's processes and etcd, without the tunnels.

| hosts | machines | cores stolen from each | guests | replies/s | per CPU-second | messages a reply | p50, ms | p99, ms | missed ticks | late medians |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12, 60 s | 4 | about 0.8 | 12 | 20,175 | 6,519 | 0.36 | 15.1 | 25.8 | 62% | 0 |
| 60, 60 s | 10 | 0.77 | 200 | 100,960 | 6,761 | 0.75 | 17.5 | 39.2 | 85% | 0.002% |
| 60, 20 s (‡) | 10 | 0.24 | 200 | 100,992 | 9,032 | 0.68 | 14.6 | 23.9 | 64% | 0 |
| 600, with faults | 100 | 0.21 | 2,000 | 1,008,558 | 8,171 | 0.97 | 18.2 | 87.8 | 91% | 0.02% |

The machines matter more than the size, so compare the rows in pairs. The first two ran on one set of machines, and a poor one. The last two ran on another, which grew from ten to a hundred.
From 12 hosts to 60 the figure rose by 4%, and from 60 to 600 it fell by 10%. We did not run 12 and 600 on the same machines.
(‡) is 2a3dec4 with the [common tick](ticking-together.md) and the same timing. On 481fe46 the three steps gave 8,534, 6,541 and 6,371.

An output counts as missing its tick when its second copy reaches the gateway 2 ms after it. That is about one round trip here, so most do, and a longer `--delay` does not help.

## The full run

There were 100 gateways, three machines for etcd and the controllers, and 40 generators on 40 machines of 4 cores. At any time 40 guests took 5,000 requests/s each,
and the quietest 116. About every 12 s, 40 guests were stopped and 40 started. All 1,280 starts succeeded, and gave a first reply within 383 ms at p99.

| at | fault |
| --- | --- |
| 71 s | For a minute: three hosts denied 95% of their CPU, one behind 20 to 40 ms of delay, one with 50 ms on each sync. One paused for 1 s. |
| 141 s | A machine, with its six hosts and its gateway, cut off for 30 s. |
| 206 s | Another lost its power, and started again after 15 s. |
| 266 s | A third was destroyed. |

A guest counts as touched if it ever had a replica or its gateway on one of those hosts or machines, or on one of the probe's noisy hosts.

| | guests | each one's p99: median, worst | over 25 ms | longest inbound pause | longest stall at a client |
| --- | --- | --- | --- | --- | --- |
| untouched | 2,693 | 31.5 ms, 521 ms | 2,301 | 54 ms | 1.0 s |
| touched | 588 | 32.8 ms, 2.0 s | 531 | 3.6 s | 3.6 s |

**Latency.** It follows the gateway's machine, which nothing hides. The median guest's p99 was 28 ms where under 0.08 cores were stolen from that machine,
36 ms up to 0.4, and 63 ms beyond. So even the good machines missed. A quiet guest waits up to 10 ms to be sealed and 5.75 ms more for its
output's tick, which leaves 9 ms for two round trips through the tunnels. We could not measure this size on a fast network.

**Pauses.** Seven of the eight, of 2.1 to 3.6 s, came when the second machine lost its power. The machine that had been cut off was back, and the emptiest,
so 40 of the 60 learners were built there at once. The eighth, of 2.1 s, was a guest at 5,000 requests/s on the destroyed machine, whose learner was one of nine there.

**Replacements.** There were 472, and 170 were of untouched guests, whose hosts had seemed slow with no fault injected. No replica diverged.

**The audit** followed one guest in 199: 16 guests and 7,959,370 events, with no violation. None of the eight was among them, so its longest pause was 248 ms.
The destroyed machine's traces were lost with it, and five checks could not be made for want of a trace. The placement rule was checked once a second, so a shorter breach could have gone unseen;
[on one machine](../docs/placement.md) it was checked at every revision.

### The probe

`tercet leak --load 0 --symbols 300` ran inside the loaded fleet, with the `cpu` sender. Percentages are symbols decoded, with their upper bound. 50% is chance.

| | the guest's clock | reply times |
| --- | --- | --- |
| no sender | 49% (54%) | 49% (55%) |
| one copy | 99% | 98% |
| StopWatch's rule | 89% | 100% |
| Tercet | 51% (57%) | 66% (71%) |
| Tercet, scheduled release | 48% (54%) | 48% (54%) |

In the fourth row reply times carry 0.38 of the sender's 5 bit/s. On 481fe46 they were decoded at 81%. No median was late.
The network's noise leaves the KS bounds open. [timing.md](../docs/timing.md) has sharper figures.

## Raising the load

The same guests then took twice the load for 15 s, on the 594 hosts that were left, with no faults or churn.

| | replies/s | per CPU-second | p50, ms | p99, ms | refused | never answered |
| --- | --- | --- | --- | --- | --- | --- |
| c55cac7 | 2,000,928 | 11,547 | 34 | 472 | 0 | 0 |
| 481fe46 | 1,951,098 | 10,152 | 187 | 8,207 | 192,530 | 260,410 |

No reply was wrong or doubled. **Latency gave, and nothing else.** We did not go higher, since the test rig was nearly full: the generators sent up to 12 ms late at p99, and the busiest
tunnel was at 92% of its one core. In Tercet the gateway is next. The busiest used 0.94 cores, where its loop can use one, so keep a gateway to about 20,000 requests/s on such machines.
Hosts used a fifth of a core each. On 481fe46 two gateways [collapsed](a-gateway-out-of-cpu.md) at this load.

## What 10,000,000 requests a second would need

The first column is measured. **The others are projections**, and nothing that large was run.

| | measured: the full run | ten such fleets | the same 2,000 guests, all at 5,000/s |
| --- | --- | --- | --- |
| cores of hosts | 80 | 800 | 570 or fewer |
| cores of gateways | 43 | 430 | 290 |
| gateways | 100 | 1,000 | 500, with four guests each |
| messages a second | 1.0 million | 10 million | 2.4 million |
| of them, with proposals or offers | about 0.5 million (†) | 5 million | 1.2 million |
| between gateways and hosts | 2.3 GB/s | 23 GB/s | 20 GB/s |

The last column takes its CPU and bytes for each reply from the run at 2,000,000. Its messages are two for each seat and tick. Neither column counts kernel threads, the network's own
cost or spare room: the test machines were busy for over twice Tercet's own CPU. The controllers and etcd took 0.8 cores for 600 hosts. Whether one controller can watch 6,000 is not known.
(†) is scaled from 0.53 a reply on 30 machines (6e281f2). The full run did not count offers, and had 0.02 million with proposals.

## Loss of power

Here a machine really drops what it had not synced. The generators kept their power.

On 2a3dec4, 12 hosts on four machines served eight guests at 8,000 requests/s, a fifth of them with `respond-async`. Two single machines lost their power in turn,
one of them etcd's. Then all lost it at once, four times. Of 497,225 requests none was wrong, lost or doubled, and the audit of 4.3 million events was clean.
The longest stall was 2.3 s, with about 1 s of that spent switched off. With the hosts' syncs stubbed out, one such loss fails the same test (tried on c8eeb9c).

On c55cac7, the whole fleet lost its power, etcd included, under 2,000 guests and 100,000 requests/s. It was started again 3 s later.
Of 3,199,016 requests none was wrong, lost or doubled. The longest stall was 15.3 s. The first gateways to return took too many guests: six had over 120 each, where 20 is the average. That has [changed since](#changed-since).

## A tenth of the fleet, on later code

This is b584ffe, less [one change to placement](gathering-a-gateways-guests.md) that was then taken out. There were 60 hosts and ten gateways on ten machines, with the full run's load for each host:
200 guests, 101,000 requests/s, and 20 starts and stops a minute. The machines were good ones, with 0.05 cores stolen from each.

This time etcd and the controllers shared three of those machines, and **each machine that failed held both leaders**, as well as six hosts and a gateway.
In 300 s, five hosts were slowed or paused, one machine was cut off for 30 s, another lost its power for 15 s, and the third was destroyed. Clients tried again after 500 ms.

| aim | result | |
| --- | --- | --- |
| Every reply right, nothing acknowledged lost | 30,455,252 requests: none wrong, lost or doubled. The audit of 13 guests was clean, but lacked the traces for many checks | held |
| The placement rule unbroken | no violation in 306 samples | held |
| No inbound pause over 2 s | the longest was 0.56 s, and 0.24 s among the audited guests | held |
| The same at a client, when its gateway was lost | 0.9 to 1.5 s for 58 guests, and 1.73 and 1.99 s for two, the client's timeouts included. One client that waited 2 s for each try took 2.05 s | held, with no room |
| p99 at most 25 ms for guests that no failure touched | 23.4 ms for the median one, but over 25 for 15 of 48, and 60 at worst | held in part |
| Replies per CPU-second within 25% as it grows | 10,562, and 10,419 for 12 hosts on four of the same machines | held |

The probe was not run here: three machines in ten failed, so it would hardly have been left alone.

### Buying latency with a shorter tick

A quiet guest's reply takes up to three ticks, so the tick is the one setting that moves p99. These are three alternate runs of 20 s each, on another ten machines, with no faults (efe2d0d).

| `--tick` | the median guest's p99, ms | the worst guest's | replies per CPU-second | messages a reply |
| --- | --- | --- | --- | --- |
| 5 ms, the default | 21.0, 20.8, 20.8 | 22.9, 23.2, 24.8 | 11,106, 12,256, 12,642 | 0.64 |
| 4 ms | 17.3, 17.5, 17.7 | 22.7, 20.1, 28.2 | 11,318, 11,181, 11,007 | 0.78 |
| 3 ms | 14.5, 14.5, 14.4 | 20.8, 22.0, 21.0 | 9,967, 10,626, 10,740 | 0.96 |

So 3 ms takes 6.3 ms off, for a seventh of the replies per CPU-second. That is about what the full run missed by, but **we did not try it at that size**. A shorter tick also
leaves a host less time to hide its jitter in: run `tercet leak` with it first. We kept 5 ms as the default.

At 3 ms these machines carried as many messages a reply as the full fleet did, with no harm to latency. So the number of messages is not why that run was slower, and we do not know what is.

## The second schedule on ten machines

There were 60 hosts, ten gateways and 200 guests at 100,000 requests/s, with default settings. Three of the machines also ran etcd and a controller, and the generators had machines of their own. No reply was wrong or doubled.
In most runs a hypervisor took one to three cores from some machine. Each figure is from one run of 3e29672, unless it says otherwise. [The journal](the-second-schedule-on-ten-machines.md) has the other runs, the bad ones too.

| aim | result | |
| --- | --- | --- |
| The median guest's p99 within 16 ms of `--release at-once` | 16.5 and 18.5 ms more than the runs before and after | **missed** |
| The overall p99 within 2.5 times | 1.2 and 0.6 times, though at-once's own were poor. On 1c9f691, 2.1 and 1.3 | held |
| The median guest's debt does not grow | 64 s after five minutes, and 29 after ten | held |
| At most three healthy replicas replaced | 128 were replaced. All but two were on machines that had lost 0.7 to 2.4 cores over the minute before | held, if those count as unhealthy |
| The first copy 1.5 ms sooner than with 9deb3af | 4.47 and 4.15 ms at the median, against 5.55 and 5.43 | **missed** |
| After 15 s of saturation, at most six replicas or guests have moved | none, in the 40 s that the run went on | held |
| And within 15 s, 99.99% are answered at the earlier p99 | all were answered from 14 s on, but p99 was back only after 19 s | **missed** |
| No inbound pause over 2 s when the leaders' machine is destroyed | 0.27 s at most, and none for the large guests that had a seat there | held |
| Guests with nothing on that machine keep a p99 under twice their usual | 1.4 times for the median one in the next 10 s, but over twice for 20 of 112 | held in part |

### Ten minutes

| | p50, ms | p99, ms | the median guest's p99 | deadline, ms | slips | replicas replaced | changes of gateway |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at once, a minute before | 19.7 | 91.4 | 35.3 | | | 0 | 20 |
| the default | 32.2 | 107.2 | 51.8 | 21, then 25 | 7,432 | 128 | 20 |
| at once, a minute after | 19.5 | 189.0 | 33.3 | | | 0 | 30 |

None of 66 million requests was refused or lost. The default's load began a minute early, because a new cluster learns its deadline only under that release. The counts include that minute, which had 2,520 of the slips and 68 of the replacements.

**Slips follow the gateway's machine.** On four quiet gateways the median guest had 2 to 7 slips and a p99 of 40 to 46 ms. On two whose machines lost half a core it had 37 and 55 slips, and 90 and 119 ms, and neither gateway counted as [starved](../docs/placement.md#gateways).
The worst guest ended beyond its burst. A gateway that had been emptied as starved was filled again ten minutes later, while its machine still lost two cores.

### Saturation

The same guests took 300,000 requests/s for 15 s, from clients that try again after 1 s. The cluster declared a [storm](../docs/placement.md#storms) after 2 s. It refused only 8,988 requests, and p99 reached 13 s, since
`tercet bench` keeps what it cannot send in a queue of its own, where its timeout does not run. With clients whose timeout ran in that queue too, **under half of the requests were answered for the 40 s that followed** (331ded7).
The cluster was calm by then and the generators were not, so the fault is probably theirs. We have not shown that.

### Losing the leaders' machine

Ten guests of 64 MiB and two of 256 took 3,000 requests/s each. Each had its 300,000 replies and a [standby](../docs/placement.md#four-replicas), but its history of older keys was nearly empty. The machine held both leaders, the gateway of 22 guests,
and 65 seats, six of them of large guests. All were replaced within 3 s, and none of 19 million requests was refused or lost. Clients whose gateway had gone stalled for 1.1 s, and the slowest reply took 3.8 s.

The new leader gave all 22 guests to a gateway that the old one had just emptied as starved. Some of their replies took over a second for the rest of the run. Of the 20 untouched guests that were slowed, 13 had their gateway on the new leader's machine.

## Changed since

**Learners are spread over machines** (c6cd923). We compared the two on 30 machines, with 180 hosts, 600 guests, and the full run's load for each host, churn and faults.
They were poor machines, with 0.6 to 0.8 cores stolen from each. The first run ended before the third machine was destroyed.

| | requests | most learners on one machine after the loss of power | longest inbound pause | longest stall at a client | the median untouched guest's p99 |
| --- | --- | --- | --- | --- | --- |
| c55cac7, 222 s | 67,779,613 | 40 of 65 | 1.5 s | 2.4 s | 42.5 ms |
| 6e281f2, 300 s | 91,371,180 | 9 of 63 | 1.2 s | 3.4 s | 37.3 ms |

None was wrong, lost or doubled, and the rule held. No pause was over 2 s. But the old code stayed under 2 s here too, so **this does not show that the miss at 600 hosts is cured**.

**A change of leading controller no longer moves every guest** (613011a). The full run did not test that, and would have failed. We ran 600 hosts and 100 gateways on ten machines,
with 2,000 guests and 10,000 requests/s, and killed the leader three times. On c55cac7 each new leader took nearly all gateways for dead, and gave their guests to the few that it had heard from.
The longest stall was 18.8 s, though no reply was wrong or lost. Now no guest moved, and the longest stall was 115 ms.

**A machine that takes both leaders with it costs under 2 s**, where it [cost up to 8](losing-the-worst-machine.md) (cbb4a20), and the seats of a machine that vanishes are replaced before they are down.
`benchmarks/cluster/run fleet-loss --kills 4 --outage 6` has 600 hosts, 100 gateways and 2,000 guests on one machine, at only 2,000 requests/s. Such a machine's processes were killed twice and frozen twice.
The longest stall at a client was 1.46 s (b584ffe). That shows the control plane at full size, but not the copying of large guests over a slow network.

These were reproduced and mended on one machine, and **not tried again on the fleet**:

- The first gateways to return get at most twice their share, and [the late ones are filled up](sharing-guests-among-gateways.md). With 20 gateways and 400 guests the fullest had 40, not 400, and all had 20 after 19 s.
- When all 40 generators deployed at once, 640 guests at a time, 11 could not reach the leader in time. Now [all 40 get through](a-crowd-of-deployments.md), even to a leader with one core.
- Just after a cold start, `tercet status` could show the operator a tenant's view. A leader that had not yet registered listed no controllers, which the command took for a tenant's answer.
- `tercet audit` waited 20 s for each destroyed node in turn. Now it waits 5 s for all.
