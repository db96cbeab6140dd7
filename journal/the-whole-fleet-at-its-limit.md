# The whole fleet at its limit

## The questions, written before the runs

A lost zone of 2,000 guests on 600 hosts took 10 s to repair, where the aim is 5. Our own machine is shared, and has no 14 quiet cores. So one borrowed machine of 32 cores first answers:

1. Where do the leader's thread and its commits spend a repair's time, and what does each change gain?

That machine has too few cores for the hosts' part of the repairs. So the same fleet runs on separate machines, with 200 starts and stops a minute. It first has a light load on about 70 small machines, and then a heavy one on about 190.

2. With a light load, how long does the zone take with and without those changes, and what is the limit then?
3. What is the highest rate that those machines carry, and what gives first beyond it?
4. At that rate, how long does a lost machine pause its guests, and is a lost zone repaired in 5 s?
5. Is every reply right, and checked?

[Larger transactions](larger-transactions.md) answers the first two: 21.4 s became 6.9. This entry answers the rest, and [where the time goes](where-the-time-goes.md#the-whole-fleet) has the table.

## The machines, and what was scaled down

There were 196 virtual machines with 1,004 cores: 60 with ten hosts each, 60 gateways, 36 archivers in 12 sets, 36 generators, three controllers and one that watched. With the smaller runs before it, it all took about 570 core-hours.

The guests, hosts and churn were the brief's. Clients sent 500 bytes over HTTP/2 and TLS, and accepted refusals. These were scaled down:

- A guest had at most 550 replies a second, and not 5,000.
- Ten hosts shared a machine of eight cores.
- Each module was padded with 1 KiB, and not to 1 MB.
- Runs lasted 30 to 75 s, and each was made once.
- A lost machine or zone was cut off in silence. None lost its power or its disk.

## The highest rate

| offered | replies a second | refused | p50, p99, ms |
| --- | --- | --- | --- |
| 800,000 | 769,188 | 3.3% | 75, 649 |
| 1,200,000 | 1,044,875 | 11.8% | 142, 611 |
| 1,800,000 | 1,105,049 | 37.2% | 238, 910 |

**These machines carry about 1,100,000 a second, and beyond that the gateways refuse the rest.** Nothing timed out, and the rate did not fall. But refusals begin well below that: only 500,000 were served in full, before the faults of two runs below.

## A machine and then a zone

The times are those by which half, 90% and all of the lost seats were replaced.

| code | offered | a try | the machine, s | the zone, s | replies after the zone | timed out | unchecked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 95922406 | 1,100,000 | 2 s | 2.5, 4.2, 4.8 | 12.5, 25.0, 44.7 † | 0.5 to 2% | 23.8 million | 12.2 million |
| 95922406 | 500,000 | 2 s | 2.4, 2.5, 4.3 | 8.2, 21.9, 34.2 | 1 to 5% | 6.5 million | 619,000 |
| 85807e9b ‡ | 500,000 | 2 s | 3.9, 3.9, 4.0 | 5.9, 8.8, 33.1 | 70%, falling to 20 or 30% | 205,000 | 0 |
| 85807e9b | 1,100,000 | 15 s | 3.8, 4.3, 4.3 | 7.1, 9.7, 12.8 | all, falling to about 40% | 0 | 0 |

† Of the 1,841 seats that were replaced at all.

‡ The counts are of 27 generators of 36. An election had just taken the leading controller out of the zone.

**The aims of 2 s and 5 s are both missed.** The first two runs collapsed, because [a gateway looked through all that it had passed on](bugs/a-gateway-looked-through-all-that-it-had-passed-on.md). That is fixed. What remains is [a storm](bugs/a-lost-zone-under-load-starts-a-storm.md), which had not ended when the runs did.

**No reply that was checked was wrong, doubled or forgotten,** and the placement rule held. In the last run that is all 59,158,770 replies. In the two that collapsed, many could not be checked, since requests before them had timed out with an unknown outcome. No process crashed.

## Other things that broke

We traced none of these.

- **Needless elections.** In the third run a leader was silent for 0.6 s, on a machine that was losing a core to the hypervisor. In the fourth the leader stepped down amid the storm, and was elected again.
- **Stops failed after the zone,** 15 of them in the fourth run. Twelve said that most archivers of the set must answer first, though two of each three were up. Seven starts failed because the leader had changed.
- **etcd took up to four cores and sent 75 MB/s** in the storm. Every archiver follows every guest's record, and not only its set's.

## Our mistakes

- We had never rehearsed a lost zone with a heavy load and many gateways. So the collapse was found, profiled and fixed while 1,004 cores waited, which took much of the cost.
- The first profile of the collapse came too late and had no stacks, so it took a second run.
- We ended nine generators of the third run before they had reported. Their replies are in no count.
- The last run changed the clients' timeout as well as the code. The pair at 500,000 is the only fair comparison, and its second run lacks the loss of the leader.
- The run with no schedule came last, on the later code and after the faults.
- One light run's start time had passed before its generators read it, so its guests were idle.
