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

This was 80d794cb with 484307e2 and 6ceedebb, on new machines. [The fleet's page](../docs/fleet.md) has its figures. One more step, at 150,000 a second, had a p99 of 102 ms. The two runs took 111 core-hours.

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
