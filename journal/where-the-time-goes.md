# Where the time goes

The newest table is [the last](#the-whole-fleet), of 2,000 guests on 600 hosts at a tenth of the brief's rate. [The one before](#the-table) is of a quarter of that fleet, at the full rate for each guest.

## The questions, written before the first run

On one machine, all nodes share one disk and the hypervisor's stalls, and the `dense` benchmark collapses. So it cannot say what limits the main job at the brief's density.

1. With ten replicas on each host and 5,000 requests a second for each guest, is the load served, and at what cost and latency?
2. What does each role's machine do with its time, and which stage makes the slowest requests slow?
3. How long do deploying and the repair of a lost machine take, and why are the last guests last?

In three zones, the placement rule needs 42 hosts for that density with room to lose a machine. That gives 140 guests and 700,000 requests a second.

## The first run

This was d83a20f0, on 109 virtual machines with 451 cores: 21 with two hosts each, 35 gateways, 21 archivers, 28 generators and three controllers. **That is 7% of the brief's fleet, at its full density.** Clients sent 500 bytes with a token and ordinary headers, over HTTP/2 and TLS.
Each column is one run, of 40, 20 and 40 s. Clients tried again after 0.5 s in the first, and after 2 s in the others. `benchmarks/fleet/where-time-goes` prints the table.

|  | the defaults | at once, refusals accepted | half of the load |
| --- | --- | --- | --- |
| **Replies a second** | 496,395 | 598,655 | 346,658 |
| The limit of the gateways' links | 732,486 | 857,108 | 833,669 |
| Bytes that a gateway sends for a reply | 6,785 | 5,799 | 5,962 |
| Refused, timed out | 0.0%, 16.2% | 13.2%, 0.1% | 0.0%, 0.8% |
| Wrong, doubled, forgotten | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **µs a reply:** hosts, gateways, archivers | 52, 90, 21 | 46, 50, 15 | 60, 59, 18 |
| **Latency, ms:** p50, p99 | 193, 29,921 | 24, 427 | 88, 8,126 |
| The least that the machines allow | 11 | 11 | 11 |
| **Deploying:** guests served after, s † | 11.7, 20.1, 21.1 | 10.2, 16.3, 17.3 | 19.6, 27.5, 28.8 |
| **Serving:** guests' p50, ms † | 350, 25,265, 27,908 | 25, 193, 399 | 87, 155, 554 |
| Guests' p99, ms † | 13,769, 30,518, 32,079 | 160, 1,453, 6,212 | 130, 7,140, 10,421 |
| Guests that the meter delayed | 124 | 0 | 23 |
| **Repair:** guests had a new seat after, s † | | | 2.0, 2.4, 2.5 |
| **Stages, ms:** typical, slowest 1% |  |  |  |
| Sealing | 4.1, 4.7 | 1.8, 4.0 | 0.9, 4.0 |
| Reaching the replica | 9.5, 96.1 | 3.4, 178.8 | 2.4, 85.9 |
| Running | 0.6, 0.3 | 0.2, 21.6 | 0.0, 0.1 |
| Syncing | 0.0, 0.0 | 1.2, 0.0 | 0.0, 0.0 |
| Returning | 8.2, 42.6 | 5.5, 65.4 | 3.3, 55.0 |
| Held | 63.1, 309.2 | 0.0, 0.0 | 69.5, 228.7 |
| **Gateways' cores, %** ‡ | 22, 4, 0, 6, 23, 45 | 16, 4, 0, 3, 22, 55 | 11, 3, 0, 2, 20, 63 |
| Running, waiting for the disk, asleep, % | 95, 0, 5 | 81, 0, 19 | 68, 0, 32 |
| The busiest thread's cores † | 0.47, 0.62, 0.70 | 0.41, 0.50, 0.56 | 0.31, 0.39, 0.48 |
| Cores stolen † | 0.5, 1.6, 1.9 | 0.6, 1.6, 1.7 | 0.6, 1.5, 1.7 |
| MB/s on the link † | 101, 132, 149 | 89, 143, 147 | 71, 82, 84 |
| **Hosts' cores, %** ‡ | 14, 1, 2, 3, 12, 68 | 17, 1, 2, 3, 13, 64 | 12, 1, 2, 2, 12, 70 |
| Running, waiting for the disk, asleep, % | 57, 6, 37 | 64, 5, 31 | 56, 8, 36 |
| The busiest thread's cores † | 0.45, 0.51, 0.56 | 0.47, 0.53, 0.56 | 0.41, 0.46, 0.49 |
| Cores stolen † | 0.4, 1.1, 3.4 | 0.4, 1.5, 3.3 | 0.5, 1.6, 1.8 |
| MB/s on the link † | 70, 83, 90 | 87, 96, 97 | 49, 52, 52 |
| MB/s to the disk † | 91, 107, 116 | 114, 123, 126 | 67, 69, 70 |
| **Archivers' cores, %** ‡ | 5, 1, 9, 2, 16, 67 | 7, 1, 6, 2, 19, 65 | 5, 1, 4, 1, 16, 74 |
| Running, waiting for the disk, asleep, % | 55, 12, 33 | 58, 14, 28 | 41, 12, 46 |
| The busiest thread's cores † | 0.23, 0.36, 0.47 | 0.21, 0.37, 0.37 | 0.14, 0.19, 0.20 |
| Cores stolen † | 0.3, 0.7, 1.1 | 0.2, 1.0, 1.3 | 0.3, 1.0, 1.3 |
| MB/s on the link † | 61, 108, 115 | 76, 111, 111 | 47, 59, 59 |
| MB/s to the disk † | 118, 209, 225 | 129, 226, 227 | 96, 120, 123 |
| **Generators' cores, %** ‡ | 24, 5, 0, 7, 19, 45 | 18, 5, 0, 5, 19, 53 | 12, 4, 0, 3, 18, 63 |
| Running, waiting for the disk, asleep, % | 98, 0, 2 | 94, 0, 6 | 82, 0, 18 |
| The busiest thread's cores † | 0.55, 0.65, 0.67 | 0.44, 0.47, 0.53 | 0.42, 0.52, 0.55 |
| Cores stolen † | 0.4, 1.2, 2.4 | 0.6, 2.3, 2.7 | 0.7, 1.9, 2.6 |
| MB/s on the link † | 25, 28, 29 | 18, 19, 19 | 10, 12, 12 |

† When half, 90% and the last had finished, or the same shares of the machines.

‡ Computing, on the network, on the disk, in the rest of the kernel, in tunnels and kernel threads, and idle. These are `perf`'s samples of every core for 5 s. The line below is from samples of the threads' states. A node that is asleep waits for a message or for its tick.

### The limits, and how they were counted

- **The rate.** An idle machine sent 142 MB/s through its tunnel, at the median, and the worst 13. The limit divides the gateways' links by the bytes that they send for a reply.
- **The cost.** A bare program with this design's system calls, hashes and guest code takes 47 µs a reply with no archive, on a quicker machine. Tercet's hosts and gateways took 96, which is twice that. The tunnels and kernel threads of all three roles took another 100.
- **The latency.** A request must wait half a tick, two round trips of 2.9 ms and a sync of 1 ms. The stages run from the tick to the release, so they lack the half tick and the client's round trip. They are of one guest in eleven, for 4 s.
- **A repair** needs about 0.35 s to notice the loss, and a few round trips. It took seven times that.

### What it says

**The machines mostly waited.** No role used 60% of its cores, and no thread used more than 0.7 of one.

1. **Most of a typical request is spent being held.** At half of the load it had its vote 6.6 ms after its tick, and was then held for 69.5. The deadline rose to its ceiling of 76 ms within 8 s, because some machines are always stalled.
2. **The gateways' links give way first.** A request of 500 bytes is an entry of about 950, which a gateway sends to three hosts and three archivers. The busiest tenth of the gateways sent 143 MB/s, and the worst guest's archive fell a second further behind each second.
3. **Retries then take what is left.** With the defaults, clients sent 20 million retries beside 31 million requests, and a reply cost the gateways 90 µs, not 50. Our client made that worse: after four refusals of one request it moved the whole guest to another gateway, which passed everything on. It now stays with a gateway that answers others.

### Why the last were last

| phase | the last | why |
| --- | --- | --- |
| Deploying | All about equally | Not found. The generators did not begin together, so these times are too long by an unknown amount. |
| Serving | The guests of gateways that lost over 1.5 of their 4 cores to the hypervisor | The slowest 1% of traced requests belonged to one to four guests. Their time went between the gateway and the hosts, and then on the rung that those stalls had earned. The leader moved such guests, one a second, and their debts went with them. |
| Repair | The seats whose gateway complained last | The 20 builds began over 1.8 s, and each took up to 1.4 s. |

### Our mistakes

- A first cluster was started before we had tried copying the programs to a single machine. It ran nothing, and cost 37 core-hours. The run above cost 73.
- The machine was cut off 15 s before the load began. So the repair is of idle guests, and is timed from the leader's first action, by its log.
- The gateways lacked mimalloc, which costs them about 3 µs a reply.

## The second run: the questions, written before it

Archivers now write once and slow their guests down, the deadline is fixed, and bystanders excuse a gateway's own stalls. The same 140 guests get 47 gateways and nine sets of archivers, so that no link is over two thirds full.

1. Is the brief's density served now, and at what p99?
2. What do the bystanders gain, and what does a deadline of 12 ms do on these machines?
3. How long does a lost machine pause guests under the full load?

It was 6c0d3399, on 127 machines with 523 cores, for 88 core-hours. Each column is one run of 30 s, and clients tried again after 0.5 s. No role's machines were over 45% busy. The hypervisor took more in some runs than in others, so small differences mean nothing.

|  | the defaults: 25 ms | no bystanders | 12 ms | at once |
| --- | --- | --- | --- | --- |
| **Replies a second** | 697,241 | 692,780 | 696,977 | 700,033 |
| The limit of the gateways' links | 1,006,528 | 982,515 | 979,722 | 1,013,139 |
| Bytes that a gateway sends for a reply | 6,024 | 6,075 | 6,045 | 5,845 |
| Refused, timed out | 0.0%, 0.1% | 0.0%, 0.9% | 0.0%, 0.0% | 0.0%, 0.0% |
| Wrong, doubled, forgotten | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **µs a reply:** hosts, gateways, archivers | 43, 33, 11 | 38, 39, 11 | 38, 34, 10 | 39, 28, 10 |
| **Latency, ms:** p50, p99 | 36, 599 | 52, 5,680 | 32, 2,887 | 18, 115 |
| The least that the machines allow | 9 | 10 | 9 | 9 |
| **Deploying:** guests served after, s † | 6.3, 9.6, 10.0 | 4.1, 7.7, 8.6 | 3.8, 5.8, 6.2 | 4.0, 6.9, 7.2 |
| **Serving:** guests' p50, ms † | 35, 171, 436 | 51, 293, 3,891 | 33, 161, 3,319 | 18, 23, 31 |
| Guests' p99, ms † | 71, 320, 4,473 | 168, 2,693, 8,456 | 117, 308, 4,892 | 37, 222, 1,264 |
| Guests that the meter delayed | 64 | 97 | 112 | 0 |
| **Stages, ms:** typical, slowest 1% |  |  |  |  |
| Sealing | 0.7, 2.5 | 2.0, 3.1 | 0.9, 2.1 | 0.9, 2.9 |
| Reaching the replica | 2.0, 7.0 | 3.9, 31.1 | 1.7, 6.7 | 1.9, 17.2 |
| Running | 0.1, 0.1 | 0.1, 1.1 | 0.1, 0.1 | 0.1, 2.8 |
| Syncing | 0.0, 0.0 | 0.0, 0.0 | 0.0, 0.1 | 2.8, 0.3 |
| Returning | 2.6, 4.9 | 5.4, 11.0 | 3.0, 5.1 | 4.1, 11.6 |

1. **The density is served.** A reply cost the gateways 33 µs where it had cost 90, with no storm of retries. The median guest's p99 was 34 ms above that of `--release at-once`, where the aim is 20.
2. **Bystanders help:** without them the median guest's p99 was 168 ms, and nine times as many requests timed out. A deadline of 12 ms gave a better median and a worse tail.
3. **A machine that was cut off under this load** left its guests with no reply for 0.7 s at the median, 3.9 s at 90% and 4.7 s at worst. The longest inbound pause was 3.9 s, so the promise of 2 s was broken. By then six other machines of hosts were losing over two cores each. Four of the 21 learners went to the worst of those, which had been largely emptied just before. In so small a fleet, few hosts of the right zone have pairs left.

**The last guests were those with a seat on a robbed machine.** With the defaults, four machines of 21 lost 1.3 to 3.6 of their six cores.

| a guest's seats on those, with a sound gateway | guests | the median one owed, bits | its p99, ms |
| --- | --- | --- | --- |
| None | 57 | 0 | 48 |
| One | 51 | 46 | 166 |
| Two | 10 | 61 | 311 |

Once the meter holds replies for longer than clients wait, they send everything again, and the p99 jumps to 4 s.

Neither this run nor the first had churn, though both asked for it: each generator's share was less than one turn. A few generators now do all of it.

## A quarter of the fleet: the questions, written before the run

With 42 hosts, one bad machine has a seventh of all guests, and a repair has few hosts to choose from. So 500 guests run on 150 hosts, at 2,500,000 requests a second, with 50 starts and stops a minute. The links call for 167 gateways and 32 sets of archivers.

1. Is every reply right and checked, and is the median guest's p99 within 20 ms of `--release at-once`?
2. Does a repair keep its 2 s, now that it has a choice of hosts?
3. Do clients that try again after 0.5 s still start a storm when machines fail?

It was e8d21f8a, on 426 machines with 1,678 cores, for 522 core-hours, of which 210 went on starting them. In the two runs of the table, clients gave each try the manual's 15 s. The row on repair is from the run with faults.

### The table

|  | the defaults | at once |
| --- | --- | --- |
| **Replies a second** | 2,487,987 | 2,489,402 |
| The limit of the gateways' links | 3,391,701 | 3,396,444 |
| Bytes that a gateway sends for a reply | 5,859 | 5,851 |
| Refused, timed out | 0.0%, 0.0% | 0.0%, 0.0% |
| Wrong, doubled, forgotten | 0, 0, 0 | 0, 0, 0 |
| **µs a reply:** hosts, gateways, archivers | 43, 29, 9 | 43, 29, 7 |
| **Latency, ms:** p50, p99 | 35, 293 | 18, 51 |
| The least that the machines allow | 10 | 10 |
| **Deploying:** guests served after, s † | 27.7, 46.0, 50.4 | 23.9, 41.8, 45.9 |
| **Serving:** guests' p50, ms † | 34, 50, 554 | 18, 21, 32 |
| Guests' p99, ms † | 53, 174, 6,528 | 31, 80, 357 |
| Guests that the meter delayed | 107 | 0 |
| **Repair:** no reply after a loss of power, s † | 1.3, 2.6, 3.7 | |
| **Stages, ms:** typical, slowest 1% |  |  |
| Sealing | 1.1, 1.0 | 1.0, 3.3 |
| Reaching the replica | 2.6, 3.0 | 2.4, 11.3 |
| Running | 0.2, 0.2 | 0.3, 1.3 |
| Syncing | 0.0, 0.0 | 2.4, 0.2 |
| Returning | 4.8, 3.8 | 4.1, 9.7 |
| Held | 16.6, 50.2 | 0.0, 0.0 |
| **Gateways' cores, %** ‡ | 8, 2, 0, 1, 17, 72 | 8, 2, 0, 1, 17, 73 |
| Running, waiting for the disk, asleep, % | 45, 0, 55 | 46, 0, 54 |
| The busiest thread's cores † | 0.23, 0.29, 0.43 | 0.22, 0.29, 0.38 |
| Cores stolen † | 0.2, 0.6, 1.3 | 0.2, 0.5, 1.5 |
| MB/s on the link † | 88, 99, 120 | 87, 118, 121 |
| **Hosts' cores, %** ‡ | 16, 1, 3, 3, 12, 65 | 17, 1, 2, 3, 13, 63 |
| Running, waiting for the disk, asleep, % | 65, 8, 27 | 64, 6, 30 |
| The busiest thread's cores † | 0.53, 0.60, 0.65 | 0.42, 0.46, 0.51 |
| Cores stolen † | 0.2, 1.1, 2.1 | 0.4, 1.5, 3.4 |
| MB/s on the link † | 102, 104, 108 | 96, 101, 104 |
| MB/s to the disk † | 130, 133, 137 | 122, 127, 132 |
| **Archivers' cores, %** ‡ | 4, 1, 2, 1, 18, 74 | 4, 1, 3, 1, 19, 72 |
| Running, waiting for the disk, asleep, % | 29, 4, 67 | 33, 6, 60 |
| The busiest thread's cores † | 0.09, 0.12, 0.16 | 0.09, 0.12, 0.16 |
| Cores stolen † | 0.0, 0.3, 1.1 | 0.1, 0.3, 1.1 |
| MB/s on the link † | 81, 107, 139 | 74, 100, 109 |
| MB/s to the disk † | 83, 111, 147 | 77, 104, 114 |
| **Generators' cores, %** ‡ | 18, 6, 0, 4, 18, 54 | 17, 6, 0, 4, 18, 55 |
| Running, waiting for the disk, asleep, % | 94, 0, 6 | 94, 0, 6 |
| The busiest thread's cores † | 0.44, 0.48, 0.62 | 0.42, 0.47, 0.56 |
| Cores stolen † | 0.3, 0.9, 2.1 | 0.3, 0.9, 2.1 |
| MB/s on the link † | 22, 22, 23 | 22, 22, 23 |

The marks and the limits are as in the first run.

1. **All 485 million replies were checked, and none was wrong.** The median guest's p99 was 53 ms against 31 at once, which misses the aim by 2 ms. A reply costs what it did with 140 guests.
2. **The 2 s are not shown.** A machine that was cut off left none of its guests without a reply for over 1.7 s. After a loss of power, six of 34 had none for 2.0 to 3.7 s. That includes what the meter held. With so many machines, a tunnel also delays the first packets between two that have not lately spoken.
3. **No storm began.** With five slowed hosts and four faults of machines, clients that tried again after 0.5 s sent 7 million retries beside 286 million requests. No second had under 95% of the replies. The median guest's p99 was 171 ms.

### Why the last were last

| phase | the last | why |
| --- | --- | --- |
| Deploying | Those at the end of the line | The leader sends each module of 1 MB to its hosts, and seemingly to its archivers. Its link carried 66 to 77 MB/s, of about 119, and it took 1.8 cores. That gave 11 guests a second. |
| Serving | Guests with seats on machines that lost a core or more to the hypervisor | The median guest's p99 was 50 ms with no such seat, 56 with one and 178 with two. |
| Serving | Six guests with a p99 of 1.9 to 6.5 s | Each reached rung 6 or 7, and changed its gateway once. We did not trace why the two together cost seconds. |
| Faults | One guest, with all but three of the 483,346 timeouts | Two of its three hosts were slowed for 40 s. It fell 20 s behind, and stayed so until the run ended, 68 s after they had recovered. It answered at about its full rate meanwhile. Whether that queue stood in our client or in Tercet is not known. |

### What stands in the way

- **The rate is within 1.4 times the limit of the links, but that limit is of our making.** A gateway sends 5,900 bytes for a request of 500. If one archiver passed the log on to the other two, it would send a third less. The tunnels' work follows those bytes, and is 46 µs a reply on the gateways' machines, where the gateway itself takes 29.
- **The brief's peak was not run.** It would take 667 such gateways, with more cores than the 2,048 that we can have.
- **The cost** of hosts and gateways is 72 µs, or 1.5 times the bare program's. Two thirds of it is computing.
- **A typical request** takes 35 ms, where the machines allow 10. It has its vote 9 ms after its tick, and then waits for a deadline of 25. A shorter deadline puts more guests in debt, as the second run showed.
- **The generator** takes 38 µs a request, where the aim is 10. The kernel and TLS alone take 16, so no change to our own code reaches that aim without sending requests in bunches. We left it.

### Our mistakes

The cluster's own record of the run with faults was too large for its share of the copy, and we released the machines before we saw that. The leader's log went with its destroyed machine. So that run has only the clients' side: its inbound pauses and its check of the placement rule are lost.
The leaders' machine was destroyed in the last two seconds of the load, which shows little. Three starts that were under way failed, with an unknown outcome.

## The whole fleet

[Its own entry](the-whole-fleet-at-its-limit.md) has the questions, the machines, what was scaled down, and our mistakes. Each column is one run, named for the requests offered a second. The second and the last are of 85807e9b, and the others of 95922406. In the last, the machine m19 and then the zone z3 were cut off.

|  | 800,000 a second | 800,000, at once | 1,200,000 | 1,800,000 | 1,100,000, with faults |
| --- | --- | --- | --- | --- | --- |
| **Replies a second** | 769,188 | 779,237 | 1,044,875 | 1,105,049 | 651,064 |
| The limit of the gateways' links | 1,997,159 | 2,033,111 | 2,021,081 | 1,980,253 | 1,957,989 |
| Bytes that a gateway sends for a reply | 5,197 | 5,105 | 5,136 | 5,242 | 5,301 |
| Refused, timed out | 3.3%, 0.0% | 2.2%, 0.0% | 11.8%, 0.0% | 37.2%, 0.0% | 27.3%, 0.0% |
| Wrong, doubled, forgotten | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| **µs a reply:** hosts, gateways, archivers | 155, 67, 20 | 166, 63, 20 | 119, 61, 17 | 111, 72, 17 | 156, 96, 16 |
| **Latency, ms:** p50, p99 | 75, 649 | 34, 407 | 142, 611 | 238, 910 | 376, 64,376 |
| The least that the machines allow | 9 | 9 | 9 | 9 | 9 |
| **Deploying:** guests served after, s † | 11.6, 21.9, 24.6 | 17.9, 34.3, 37.6 | 12.8, 23.4, 24.9 | 12.7, 25.7, 27.9 | 11.6, 21.3, 22.9 |
| **Serving:** guests' p50, ms † | 73, 276, 724 | 32, 121, 976 | 156, 305, 656 | 270, 432, 957 | 364, 11,284, 77,003 |
| Guests' p99, ms † | 222, 511, 1,920 | 144, 449, 2,079 | 314, 682, 2,390 | 559, 1,144, 4,518 | 13,769, 50,198, 85,059 |
| Guests that the meter delayed | 1909 | 0 | 1996 | 2019 | 2108 |
| **Repair:** guests paused for, s † |  |  |  |  | 4.9, 7.7, 15.3 |
| Seats replaced after each fault, s † |  |  |  |  | m19: 3.8, 4.3, 4.3; z3: 7.1, 9.7, 12.8 |
| Gateways changed after each fault, s † |  |  |  |  | z3: 2.8, 4.4, 4.6 |
| **Stages, ms:** typical, slowest 1% |  |  |  |  |  |
| Sealing | 2.5, 3.9 | 2.2, 3.6 | 3.1, 4.6 | 3.5, 4.7 | 4.1, 4.1 |
| Reaching the replica | 3.5, 110.2 | 3.4, 213.8 | 7.7, 99.7 | 25.7, 90.8 | 200.8, 223.4 |
| Running | 0.0, 0.1 | 0.1, 81.1 | 0.1, 0.1 | 0.1, 0.1 | 0.5, 1138.8 |
| Syncing | 0.0, 0.0 | 1.2, 0.0 | 0.0, 0.0 | 0.0, 0.0 | 0.0, 0.0 |
| Returning | 6.9, 55.8 | 6.8, 60.1 | 9.4, 97.0 | 17.6, 99.1 | 297.9, 623.4 |
| Held | 34.6, 551.5 | 0.0, 0.0 | 61.5, 257.3 | 101.5, 408.2 | 1734.2, 2050.7 |
| **Gateways' cores, %** ‡ | 16, 4, 0, 2, 25, 52 | 15, 4, 0, 2, 26, 52 | 20, 5, 0, 3, 27, 45 | 25, 5, 0, 3, 26, 41 | 20, 5, 0, 2, 27, 46 |
| Running, waiting for the disk, asleep, % | 86, 0, 14 | 86, 0, 14 | 94, 0, 6 | 91, 0, 9 | 94, 0, 6 |
| The busiest thread's cores † | 0.54, 0.67, 0.78 | 0.48, 0.61, 0.70 | 0.63, 0.72, 0.76 | 0.66, 0.70, 0.73 | 0.63, 0.71, 0.75 |
| Cores stolen † | 0.1, 0.8, 2.1 | 0.2, 1.0, 2.6 | 0.1, 1.1, 1.8 | 0.3, 1.3, 1.8 | 0.3, 0.5, 1.2 |
| MB/s on the link † | 68, 71, 73 | 67, 71, 72 | 96, 103, 109 | 92, 148, 168 | 66, 81, 91 |
| **Hosts' cores, %** ‡ | 15, 2, 5, 3, 18, 58 | 16, 2, 5, 4, 18, 55 | 16, 2, 4, 4, 19, 55 | 16, 2, 4, 3, 18, 57 | 17, 2, 5, 4, 18, 54 |
| Running, waiting for the disk, asleep, % | 34, 11, 55 | 41, 12, 47 | 35, 10, 56 | 34, 10, 56 | 42, 13, 45 |
| The busiest thread's cores † | 0.18, 0.21, 0.26 | 0.17, 0.20, 0.26 | 0.21, 0.29, 0.37 | 0.17, 0.29, 0.36 | 0.18, 0.22, 0.25 |
| Cores stolen † | 0.3, 2.6, 4.6 | 0.8, 2.7, 5.1 | 0.6, 2.5, 4.5 | 0.6, 2.3, 3.2 | 0.6, 2.2, 5.3 |
| MB/s on the link † | 38, 39, 40 | 38, 40, 40 | 54, 71, 80 | 54, 68, 82 | 46, 51, 54 |
| MB/s to the disk † | 81, 84, 90 | 77, 83, 86 | 92, 118, 128 | 93, 116, 121 | 87, 101, 108 |
| **Archivers' cores, %** ‡ | 5, 1, 7, 1, 15, 71 | 6, 1, 6, 1, 17, 68 | 7, 1, 6, 2, 20, 64 | 8, 1, 6, 2, 20, 63 | 7, 1, 6, 2, 20, 65 |
| Running, waiting for the disk, asleep, % | 46, 11, 43 | 51, 12, 36 | 59, 10, 31 | 61, 10, 29 | 60, 11, 29 |
| The busiest thread's cores † | 0.21, 0.24, 0.25 | 0.21, 0.26, 0.29 | 0.26, 0.30, 0.35 | 0.26, 0.30, 0.32 | 0.25, 0.29, 0.34 |
| Cores stolen † | 0.0, 0.5, 1.1 | 0.1, 1.2, 1.8 | 0.1, 0.6, 0.9 | 0.2, 0.9, 1.4 | 0.1, 0.8, 1.2 |
| MB/s on the link † | 42, 47, 47 | 44, 45, 45 | 56, 63, 66 | 59, 63, 64 | 36, 40, 42 |
| MB/s to the disk † | 89, 98, 99 | 90, 95, 96 | 89, 99, 117 | 101, 108, 109 | 62, 69, 73 |
| **Generators' cores, %** ‡ | 22, 6, 0, 4, 25, 44 | 22, 6, 0, 5, 25, 42 | 28, 7, 0, 5, 25, 35 | 35, 7, 0, 6, 25, 28 | 28, 7, 0, 5, 25, 36 |
| Running, waiting for the disk, asleep, % | 96, 0, 4 | 98, 0, 2 | 99, 0, 1 | 100, 0, 0 | 99, 0, 1 |
| The busiest thread's cores † | 0.43, 0.51, 0.54 | 0.45, 0.48, 0.53 | 0.40, 0.44, 0.45 | 0.46, 0.51, 0.54 | 0.40, 0.43, 0.44 |
| Cores stolen † | 0.1, 0.9, 2.4 | 0.3, 1.4, 2.8 | 0.3, 0.9, 2.2 | 0.5, 1.2, 1.8 | 0.3, 0.9, 2.3 |
| MB/s on the link † | 17, 17, 17 | 17, 17, 17 | 25, 25, 26 | 36, 36, 37 | 23, 24, 25 |

The marks are as in the first run.

### The limits of that run

- **The rate.** An idle link carried about 170 MB/s, and a gateway sends 5,200 bytes for a reply. So 60 gateways allow 2,000,000 a second, and we reached 55% of that.
- **The latency.** Half a tick, two round trips of 2.1 ms and a sync of 0.7 ms make 9 ms. The typical request took 75, or 34 with no schedule.
- **A repair** needs about 0.35 s to notice the loss, and a few round trips. A machine took 4.3 s and a zone 12.8. Those count from the start of the cut, which took about 1.1 s to reach all machines.

### Why the last were last, in that run

| phase | the last | why |
| --- | --- | --- |
| Deploying | Those at the end of the line | The rate was steady, at about 80 guests a second. We did not profile it. |
| Serving | The slowest 1% of requests | They were held for 260 to 550 ms, as the meter delayed nearly every guest. With no schedule they took 214 ms to reach a replica. The worst hosts' machines lost 3 to 5 of their 8 cores to the hypervisor, which is the likely cause of both. |
| A lost machine | All alike | Half of its 99 seats took 3.8 s, and the last 4.3. So the time went before the repairs, or in each one, and not in their queue. We did not trace it. |
| A lost zone | Those at the end of the queue | The new leader took 1.4 s, and 671 guests had new gateways after 4.6. The 2,023 seats came at under half of their rate with a light load. |
| After the zone | Guests that went up to 54 s with no reply | [The fleet fell back](bugs/a-lost-zone-under-load-starts-a-storm.md) after its repair, and moved and rebuilt guests that had lost nothing. |

### What stands in the way of that run

- **The gateways refuse before their machines are full.** Their cores were 41 to 52% idle, and the busiest thread took at most 0.78 of one. But their tunnels took a quarter of the machine, or one whole core, at every load. The tunnel may be the limit, though the link did not reach its idle rate. We did not separate the two.
- **A reply costs the hosts 111 to 166 µs,** against 43 with 500 guests at 5,000 requests a second. Each guest here has a tenth of that rate, so fewer requests share a tick's messages and sync.
- **The deadline of 12 ms is too short for these machines.** The median guest's p99 was 222 ms against 144 at once, where the aim is 20 ms more.
- **A zone** misses its 5 s [even with a light load](larger-transactions.md#what-stands-in-the-way). Under load, the storm that follows costs far more than the repair.
