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

It was 963479c9, on 1,270 cores for 37 minutes: 787 core-hours, and 14 for the tenth. [The fleet's page](../docs/fleet.md) has the figures.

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

- Nothing eases the meter when most of a fleet is in debt. The guests on the highest rungs were bunched on a few gateways.
- Two sets of archivers fell minutes behind. Each took in 100 MB/s, against the usual 42, and was busy with handshakes, which suggests snapshots fetched again and again.
- Five deployments of guests that call partners did not return in time, and about 30 guests were not stopped after a run. Neither was traced, nor was the pause of 2.34 s.
- A gateway whose watch stalls lists all 3 MB of records again.
