# The fleet at full size

Tests: `benchmarks/fleet/repair`, `tcp_network_test.cpp`. Script: `own-modules-stretch-a-failover`.

600 hosts on 99 machines in three zones, 39 gateways, and 2,000 guests with a module each of 0.5 to 2 MiB. They take 100 payments a second, beside 200 starts and stops a minute.
All are processes on one idle machine of 32 cores, with disks in memory. A module is the payments guest with a custom section, so it costs its transfer and not a large translation. Each figure is of one run.

| fault | guests served again: median, longest | moves made, and needed |
| --- | --- | --- |
| A machine, with a gateway, a standby controller and a member of etcd | 0.57, 1.08 s | 126 of 126, and 11 to keep tenants apart |
| A cold start | 13.4, 13.5 s | |
| A zone | 7.5, 12.2 s | 2,748 of 2,635 |
| Ten machines, with all confined to eight cores: before | not within 150 s | |
| The same, after | 2.8, 30.9 s | 894 of 869 |

In the last row, 3,438 payments to untouched guests took 1.2 s at p99, and 2.1 s at most. The fleet takes about six of the eight cores by itself. Tenants' starts were refused meanwhile, since the spare room was in use.
Wherever a run ended, every balance was right and the rule held at every revision. `own-modules-stretch-a-failover` had a longest pause of 1.5 s on eight idle cores, and 2.9 s, which fails, on four busy ones.

## Why eight cores collapsed

The queue of repairs held: only 509 replicas were begun. But the leader called hosts down 4,610 times, and gateways 192 times.

| cause | mend | its own effect |
| --- | --- | --- |
| A node kept its link to a silent controller only if no byte was unacknowledged *at that instant*. One that had just sent something hung up. | Go by whether TCP has had to retransmit, which is what the simulator had modelled. | In starved clusters of 150 and 240 hosts, "its link closed" fell from 632 to under 10. |
| The leader set its next tick before this one's work. Once a tick took 25 ms, the timer was always due, and the loop gave sockets 0.25 ms between two ticks. No gap was long enough to count as its own pause, so everybody seemed silent. | Rest for twice as long as the tick took. And time for which messages wait in the leader's own kernel is not silence. | Not measured alone. |
| A call to etcd was copied each 150 ms, so a slow etcd got up to 13 of each. | Wait for twice its usual time. | Likewise. |
| Each host listed the controllers every 2 s while the leader was slow, and sought in etcd modules that are never there. | One read answers all hosts that wait for a common prefix. They ask less often, and seek in etcd only for guests of format 3. | Likewise. |

The simulator could see neither of the first two: a tick takes it no time, and its links had the meaning that the real ones lacked. Only the first has a test. Hosts were still called silent 378 times, so this is not the end of it.

**Wrong guesses.** We expected to need TLS resumption, since a third of the controllers' time was in libcrypto. After the mends it is under a tenth: the handshakes were the redials. And we expected every gateway's watch of every record to limit a zone's repair. The zone's run used 21 cores of 32, with the leader at one, so that thread is the likelier limit.

## The operator's status

Slices were rejected before, since guests of different instants could seem to break the rule. Now the leader copies the records and the placement's books at one instant, and another thread works out yields and spare room. Metrics go the same way, and scrape targets need no guests.

## 20,000 guests

A first try had not deployed them after 230 s. Placement then got caches of the costs of pairs and hosts, which were not measured alone. In a second, nodes died beyond 16,000 guests, probably for want of memory: a ledger's replica takes 2.3 MB with its disk, and the machine had 128 GiB.
The third had 2,000 ledgers and 18,000 tiny idle guests, with 2,000 starts and stops a minute for 21 s. Other work took about 2.5 of that machine's cores.

| | measured | aim |
| --- | --- | --- |
| elections, with three scrapes of 0.5 s | none | none |
| the leader's cores | 1.04 | under 1 |
| a start: median, p99 | 0.63, 2.5 s | under 1 s at p99 |
| a tenant's status: median, p99 | 15, 179 ms | under 100 ms |

The controllers' largest symbols were `TenantCost::of_pair` and lookups of guests. Each deployment is placed twice, and each guest is reported every second whether or not it has changed. Those two are next.

## The release, measured again

This was ef6afa3f, on an idle machine of 32 cores, one run each. Every balance was right.

| fault | guests served again: median, longest | replicas begun, and needed | changes of gateway, and needed |
| --- | --- | --- | --- |
| A machine | 1.3, 1.5 s | 92 of 74 | 54 of 54 |
| A cold start | 14.6, 14.7 s | | |
| A zone | 7.2, 12.4 s | not counted | 706 of 632 |
| Ten machines, on eight cores | 3.1, 17.7 s | 628 of 611 | 264 of 262 |

**The run of the first three exited 1:** "etcd had compacted revisions that were not checked". After a cold start, the script takes up its watch of etcd only when that step has ended. That took 44 s here, and etcd keeps 30 s.
So the zone's step checked no revision and counted no replica. The script should resume as soon as etcd is back, which is not mended. Until then, run `zone` with no `cold-start` before it. [The zone on real machines](the-whole-fleet-again.md) did check the rule.

| 20,000 guests | measured | aim |
| --- | --- | --- |
| elections | none | none |
| the leader's cores | 1.16 | under 1 |
| a start: median, p99 | 0.54, 2.2 s | under 1 s at p99 |
| a tenant's status: median, p99 | 11, 136 ms | under 100 ms |

So placing each deployment once, and reporting only what has changed, did not bring those within their aims.
After the loss of one machine a tenant's start took 4.1 s at the median, against 0.3 to 0.5 in the other runs. We did not trace that.

The three scripts passed, side by side on 8, 8 and 16 cores. `own-modules-stretch-a-failover` had a longest pause of 1.5 s. On four busy cores it fails, and so does its control with one shared module.
`zone-loss-sets-off-an-avalanche` made 341 changes of gateway, where about 340 were needed. `status-deposes-the-leader` caused no election.

## 20,000 guests on separate machines: the question, written before the run

One machine has too little memory for 20,000 ledgers, and its leader shares cores with 600 hosts. With a machine of its own and [quicker JSON](a-lost-zone-at-full-size.md), does the leader take under one core at 2,000 starts a minute, and a start under a second at p99?

**No.** Thirty deployments at a time had started only 14,874 guests after 330 s, when our own limit ended the run. The leader took 1.5 to 2.6 cores meanwhile, less as it slowed down, and a whole core just after the deployments had stopped. Hosts, gateways and etcd had time to spare.
So starts were never timed at 20,000. We have no profile either, since the script for it was left out of the copy. It cost 37 core-hours.
