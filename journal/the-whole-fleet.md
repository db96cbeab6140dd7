# The whole fleet, with the defaults

## The questions, written before the run

[A tenth](a-tenth-of-the-fleet-with-the-defaults.md) has run on separate machines, and [all 600 hosts](the-fleet-at-full-size.md) on one, at 100 requests a second. Neither answers these:

1. **Does one leader repair a lost machine, and a lost zone, under 1,000,000 requests a second?** A zone takes a seat from each of 2,000 guests, and the queue builds 96 at a time. The tenth had 140 to build, and the one machine had no load to catch up with.
2. **What are p99, the longest pause and a cold start at 2,000 guests,** beside `--release at-once`? With 75 gateways nearly every link carries one guest, so frames are no longer shared.
3. **Do replies per CPU-second stay within 15% of those at 60 hosts?**
4. **How many bits an hour does the meter count for honest guests,** and is any suspended, when one deadline serves a hundred unequal machines?

The size follows from the tenth's busy cores, tunnels included.

| machines | busy cores at the tenth's load, and at twice that | cores given | why so many machines |
| --- | --- | --- | --- |
| 100 with six hosts | 3.0 to 4.3, and 3.9 to 5.4 | 7, or 8 with a controller | The brief's 600 hosts |
| 75 gateways | 1.7, and 2.3 to 2.7 | 4 | The 50 that a zone leaves take 20,000 a second each. |
| 21 archivers | 1.0, and 1.5 | 3 | 143,000 a second for each set |
| 50 generators | 1.3, and 1.8 to 2.1 | 4 | At 30,000 a second each they sent 36 ms late. |

Two small runs come first. One has all 2,000 guests and 50 generators, lightly loaded, on 19 machines: do the scripts and the leader bear 250 clients that deploy at once? Its replicas need over 150 GB, which one machine here lacks.
The other is two minutes of 60 hosts, with the very build of the whole run, for question 3.

## What the rehearsal showed

All guests on 19 machines took 17 core-hours. Deploying took 78 s, a zone's repair 45 s, and a cold start 24 s.

| cause | mend | seen afterwards |
| --- | --- | --- |
| A lost member of etcd stalls the watches of a third of the gateways. Those were excused only if they were many among *all* nodes, so 31 healthy gateways were called down. | Count gateways by themselves too. | The whole run's zone cost 713 changes of gateway, for about 670 guests. But its member of etcd was already gone, so only the unit test shows this mend. |
| Each swap made the leader go through all 2,000 troubled guests. | Not while repairs are congested. | Not measured alone |
| 200 generators asked for the gateways each second, and the leader described all hosts for each. | It describes only gateways, and they ask ever less often. | With the one above, and on more machines, the zone took 16.5 s. |
| Concurrent deployments all sent their modules to the same three hosts, and were then placed again. | `drawn_seats.h` | No gain in the time to deploy |
| In a profile of 19,000 simulated guests, reports took 32% of the leader, and placing 42%. | `report_filter.h` | 0.43 to 0.36 cores with 1,240 guests, one run each on a busy machine. A guest whose debt is still falling counts as changed. |

Reading placement for that, we found that a quarantined guest's pairs were appended to a sorted list, so the rule could have been broken beside one.

## The whole run

It was 963479c9, on 1,270 cores for 37 minutes: 787 core-hours, and 14 for the tenth. Its figures are [at the end](#the-figures), and [the next run](the-whole-fleet-again.md) has an entry of its own.

1. **One leader repairs a zone under load,** in 16.5 s, with its thread at 89%. Of that thread 3% was in TLS, so we again did not build resumption.
2. **The median guest's p99 was 61 ms at once, and 95 to 314 by default.** A cold start took 16 s.
3. **Replies per CPU-second did not fall** with size.
4. **The meter charged the median honest guest 843 bits an hour,** and the worst 1,824, over five minutes at a deadline of 60 ms. At a tenth, on as many cores for each host, the median was none. The whole fleet's machines stall far more often.

### The deadline that stayed at 12 ms

Under the first load the deadline never moved, the meter put 2,412 guests on rungs, and 676,000 requests were never answered.

| guess | what came of it |
| --- | --- |
| The need is over 76 ms, which is ignored for five minutes. | We removed that rule from the controllers, and began a new cluster. It chose 60 ms, but only after 35 s. So that was not the main cause, and the rule is back. |
| Idle guests report a need too, so the early choices are used up during the 80 s of deploying. And each election starts the wait again. | Right. A young cluster now begins afresh when it needs twice its deadline. It chose 45 ms after 8 s. |

The last four runs had that mend without the rule on 76 ms. The committed one has both, and has run only in tests. `count_bound` does not count the further choices that a fresh start allows.

### Our own mistakes

- The leaders' machine was to be destroyed at 250 s, by a command outside the plan of faults. That came three minutes late, after the load. With two members of etcd left it could not be repeated.
- `tercet bench` kept its first ten failures, all timeouts, and so lost the texts of 51 wrong replies. It now keeps the gravest. Only the zone and the cold start ran so, and none of the zone's 593 was a forgotten input.
  Five runs on one machine, with 6.5 million retries, 58,000 requests given up and generators up to 62 s late, counted none as wrong.

### Left open

[The 51 replies](bugs/fifty-one-replies-counted-as-wrong.md), [the elections and the five deployments](bugs/a-crowd-of-deployments-deposed-the-leader.md) and [the pause](why-healthy-replicas-were-replaced.md) were traced afterwards.

- Nothing eases the meter when most of a fleet is in debt. The guests on the highest rungs were bunched on a few gateways.
- Two sets of archivers fell minutes behind. Each took in 100 MB/s, against the usual 42, and was busy with handshakes, which suggests snapshots fetched again and again.
- Five deployments of guests that call partners did not return in time, and about 30 guests were not stopped after a run. Neither was traced, nor was the pause of 2.34 s.
- A gateway whose watch stalls lists all 3 MB of records again.

## The figures

The measurements are in `benchmarks/fleet/measurements` of 05a062f2. The load and the faults were those of [the fleet's page](../docs/performance.md#the-fleet), with 21 archivers. The leaders' machine was destroyed after the load.

| aim | result | |
| --- | --- | --- |
| Every reply right | None wrong or doubled in the runs with faults, where 4% could not be checked. But 51 counted as wrong under the first load. | **not shown** |
| Nothing acknowledged lost | No loss was seen. But 74,928 of 300 million requests were never answered, and a loss could hide among those. | **not shown** |
| The placement rule unbroken | At every revision of etcd that a run had | held |
| No inbound pause over 2 s for one machine | 1.67 s at most for a lost machine. But one guest paused for 2.34 s between two faults, and the leaders' machine was not lost under load. | **missed** |
| Every guest serves within 30 s of a lost zone, and no repair runs away | The longest pause was 16.5 s, and 2,005 replicas were replaced. Four guests on the top rung left their clients with no reply for 44 to 71 s. | held, but for those |
| A p99 of 25 ms, or else within 14 ms of `--release at-once` | 95 ms for the median guest over 45 s, and 314 over five minutes, where at-once has 61 | **missed** |
| No honest guest suspended | None, and none slowed. But the meter delayed 1,374 of 2,576. | held in name |
| At most one healthy replica in a hundred replaced | 97 of 6,000 in five minutes | **missed** |
| Replies per CPU-second within 15% of those at 60 hosts | 3,587, and 3,302 with faults, against 3,568 | held |
| A probe beside a noisy host at chance | It did not finish. | **not shown** |
| A cold start in under 20 s | Every guest replied within 16.0 s of all nodes being killed. | held |

|  | a tenth | a tenth, twice the load | first load (‡) | at once | again (‡) | young | faults | a zone | cold start |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Hosts, guests | 60, 201 | 60, 200 | 600, 2,001 | 600, 2,029 | 600, 2,003 | 600, 2,000 | 600, 2,012 | 600, 2,031 | 600, 2,029 |
| Seconds | 60 | 30 | 175 | 60 | 45 | 45 | 300 | 75 | 45 |
| Replies a second | 99,884 | 193,741 | 956,889 | 990,980 | 989,265 | 987,785 | 983,495 | 747,016 | 91,039 |
| Refused | 0.0% | 2.5% | 0.0% | 0.0% | 0.0% | 0.0% | 0.0% | 23.0% | 8.1% |
| Wrong, doubled, lost or never answered | 0, 0, 0 | 0, 0, 0 | 51, 0, 675,896 | 0, 0, 0 | 0, 0, 136 | 0, 0, 2,420 | 0, 0, 74,928 | 0, 0, 593 | 0, 0, 0 |
| Generators and starts that failed | 0, 0 | 0, 0 | 0, 45 | 4, 0 | 0, 0 | 0, 7 | 0, 0 | 0, 0 | 1, 0 |
| Breaches of the placement rule | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| All replies: p50, p99, ms | 38, 98 | 49, 379 | 163, 16,307 | 28, 155 | 73, 372 | 64, 643 | 112, 10,737 | 114, 12,843 | 87, 11,860 |
| Untouched guests | 216 | 201 | 2,420 | 2,151 | 2,110 | 2,102 | 2,576 | 200 | 0 |
| Their p99, ms (†) | 55.0, 187.1 | 257.3, 824.1 | 516.2, 120,558.6 | 61.4, 3,891.3 | 114.9, 6,463.8 | 95.1, 23,800.4 | 313.9, 121,021.5 | 278.6, 9,156.6 |  |
| Their slips an hour (†) | 0, 854 | 745, 2,234 | 165, 1,399 | 0, 0 | 480, 3,323 | 320, 3,600 | 229, 1,397 | 1,668, 2,314 |  |
| Their metered bits an hour (†) | 0, 3,783 | 4,531, 7,821 | 555, 3,180 | 0, 0 | 1,440, 9,346 | 760, 12,000 | 843, 1,824 | 5,596, 7,721 |  |
| The most bits that they owed (†) | 0, 66 | 49, 73 | 69, 94 | 0, 0 | 58, 80 | 40, 80 | 63, 86 | 47, 81 |  |
| Those whose replies the meter delayed | 37 | 126 | 2,412 | 0 | 2,023 | 653 | 1,374 | 68 | 0 |
| Deadline, ms (†) | 25, 25 | 25, 25 | 12, 12 |  | 12, 60 | 45, 51 | 60, 60 | 76, 76 | 76, 76 |
| Longest inbound pause, s | 0.00 | 0.05 | 1.04 | 0.17 | 0.53 | 0.03 | 2.34 | 16.49 | 0.13 |
| Guests that paused for over 2 s | 0 | 0 | 0 | 0 | 0 | 0 | 1 | 1,128 | 0 |
| Longest time with no reply, s (†) | 0.06, 0.24 | 0.30, 0.57 | 0.54, 76.23 | 0.08, 1.92 | 0.08, 9.48 | 0.07, 4.97 | 0.33, 18.77 | 10.59, 70.51 | 11.67, 15.97 |
| Guests suspended, slowed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Replicas replaced: all, healthy | 0, 0 | 46, 46 | 153, 132 | 15, 15 | 195, 195 | 89, 89 | 268, 97 | 2005, 3 | 0, 0 |
| Changes of gateway | 1 | 5 | 217 | 84 | 70 | 63 | 538 | 713 | 2041 |
| Replies per CPU-second | 3,568 | 5,561 | 3,202 | 3,699 | 3,620 | 3,587 | 3,302 | 3,423 | 786 |
| Cores: hosts, gateways, archivers | 19.9, 5.7, 1.7 | 23.4, 8.6, 2.3 | 192.6, 86.0, 17.2 | 191.0, 58.9, 15.4 | 189.9, 65.6, 15.1 | 193.3, 64.8, 15.0 | 193.4, 83.5, 18.5 | 139.5, 66.0, 10.3 | 67.4, 40.9, 4.8 |
| Cores: controllers, etcd | 0.47, 0.24 | 0.36, 0.28 | 2.17, 0.85 | 1.90, 0.67 | 1.77, 0.97 | 1.51, 0.81 | 1.50, 0.85 | 1.30, 1.17 | 1.10, 1.50 |
| Busy cores of a hosts' machine (†) | 2.8, 3.5 | 3.3, 4.3 | 3.0, 5.4 | 2.9, 5.5 | 3.0, 5.5 | 3.0, 6.4 | 3.0, 5.0 | 2.7, 5.1 | 1.2, 3.8 |
| Cores stolen from it (†) | 0.28, 1.04 | 0.06, 1.08 | 0.33, 3.13 | 0.18, 1.92 | 0.16, 1.39 | 0.20, 2.52 | 0.24, 1.87 | 0.08, 1.00 | 0.06, 2.87 |
| Generators' lateness at p99, ms | 3.7 | 3.3 | 7,965.9 | 4.2 | 4.2 | 4.8 | 5,969.2 | 19.5 | 4.0 |

(†) The median, and the worst. A guest is *untouched* if it never had a seat or its gateway on a node that was given a fault. CPU-seconds are those of Tercet's nodes and etcd, without the tunnels. The generators that failed were those of two guests that call partners.

(‡) Before a young cluster followed its first load. The deadline stayed at 12 ms for all of the first, and for 35 s of the second.

The probe twice failed to collect its receiver's notes before the trial that matters. Its controls hardly leaked.

| sender | against | symbols | (a) guest's clock | (c) reply time | (e) own calls |
| --- | --- | --- | --- | --- | --- |
| nobody | scheduled | 200 | 53% (40% to 59%) | 49% (37% to 56%) | 45% (33% to 52%) |
| cpu | none | 200 | 62% (49% to 68%) | 63% (51% to 70%) | 53% (40% to 59%) |
| cpu | paper | 200 | 54% (39% to 62%) | 67% (52% to 74%) | 56% (43% to 62%) |
| nobody | scheduled | 200 | 47% (35% to 54%) | 48% (35% to 54%) | 57% (44% to 63%) |
