# Where the CPU goes, and what we did about it

## The first whole version

`v0.1.0` is fb40a02. Nine hosts, four guests at 5,000 requests/s, on a quiet 32-core machine, three runs of 10 s: 7,215 to 7,746 replies per
CPU-second, p99 9.2 to 9.5 ms, 0.60 messages a request, audit clean. At 200,000 requests/s: 11,183 to 11,341, and a p99 of 265 to 548 ms.

Our estimate on paper had been about 50 us a request. It was 88.

## Wake-ups

We expected the interpreter to lead the profile. It was `finish_task_switch`. A host woke for each gateway's frame, for the log thread, twice
for the disk, for the guest thread, for each thread's return, and for the outputs. It also synced 1.6 times a tick, because the first frame started a sync
that the second just missed.

Two changes. An idle loop [runs short jobs itself](jobs-on-the-loops-thread.md). And a host that several gateways keep busy sleeps through
the moment in which their frames arrive, and then syncs once. A busy gateway likewise takes inputs a few at a time. Single runs on 8 cores, noisy to about 10%:

| gathering | busy: host us a request | gateway | syncs/s a host | quiet: host us | gateway |
| --- | --- | --- | --- | --- | --- |
| none | 57 | 28 | 808 | 153 | 50 |
| host 300 us, gateway 250 | 50 | 26 | 643 | 140 | 48 |
| 500 us each | 45 | 23 | 516 | 126 | 42 |
| 300 and 250, with mimalloc | 53 | 27 | 658 | 132 | 45 |
| 300 and 250, tick and delay 3 ms | 45 | 26 | 454 | 114 | 42 |

We kept 500 us. It costs half a millisecond of the slack before a tick, and a busy gateway may notice a second copy that much later. mimalloc showed nothing.
The 3 ms tick leaves only 3 ms for a round trip and a sync, which separate machines do not manage.

**At the full busy load none of this showed:** 11,865 to 12,295 against 11,645 to 12,397. A saturated host is already late for every frame, so it was batching anyway.

## The tail was our own checkpoints

Guests that were deployed together checkpointed together, so 120 replicas wrote their snapshots in the same instant. And the log kept two spare
segments but freed more than that at a time, so it kept zeroing new files. Each interval is now cut short by a draw from the guest's id and its log, the longest is 4 s instead of 3, and a busy log keeps its spares.

| busy, three runs each | p99 ms | late medians | disk |
| --- | --- | --- | --- |
| before | 201, 242, 265 | 11 to 16% | 640 MB/s |
| after | 95, 69, 85 | 0.2 to 0.3% | 545 MB/s |

## Wrong guesses

- That the disk was the CPU cost. With the data in memory the hosts still took 56 us a request instead of 61. The disk is the *latency*.
- That the disk was all of the latency. In memory, p50 was still 26 ms: six gateways were at 90% of their one thread each. Ten gave 10 ms, and cost 6 us more a request.
- Huge pages for the heap: 10,837 against 10,362, in one run each. Not kept.
- A 4 ms tick for busy guests: 5% less CPU, and p50 cannot then be under 10 ms.

## What is left

[Earlier speeds](earlier-speeds.md#where-a-requests-microseconds-go) has the profile. It is flat. The ideas that we did not get to: store snapshots less often than they are hashed, which
would take perhaps a quarter off the disk; and a gateway with several threads behind one set of links, so that more capacity does not mean more frames.
