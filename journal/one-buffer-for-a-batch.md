# One buffer for a batch

## The problem

A reply took its gateway 24.6 us, and a bare skeleton 13.4. The aim was 1.2 times the replies per CPU-second of commit 9deb3af on `busy`, and 1.15 on `uneven`. The plan was to carry each batch in one buffer, from the socket to the frame.

**The gateway's part of that aim is missed.** It is about 5% cheaper, which is 2% of a reply. The machine had a load average of 40 to 120, and no counters of cycles. Builds ran side by side, on small clusters of the same shapes.

## What had been lost since 9deb3af

| gateway, us a reply | 9deb3af | before this work |
| --- | --- | --- |
| busy, 25,000/s | 26.7 | 27.7 |
| uneven, 17,000/s | 34.1 | 35.7 |
| everyday, 2,500/s | 79.4 | 79.8 |

We had expected to find one culprit. The only new name in the profile is the log's MAC, at under 1%, and that cannot go. The rest is spread over the schedule's bookkeeping.

## What one buffer could save

| share of a busy gateway | |
| --- | --- |
| the kernel, writing to clients, with their half of the loopback | 36% |
| the kernel, reading them, and epoll | 11% |
| the kernel: sleeps, links to hosts, and the rest | 17% |
| our loop and hand-offs | 11% |
| HTTP | 10% |
| the protocol and its codec | 10% |
| all allocation | 2.3% |
| all copying | 2.2% |

So with no copy and no allocation at all, a gateway would save 4.5%. A request's bytes cannot stay in one buffer either: a client thread reads all guests together, and a batch is one guest's, in the order of its connections. We left that way as it was.

What the profile did show was the first touch of memory that had gone cold, in a dozen functions on the way of a reply.

## What was changed

- Answers stay in the buffer in which they reach a client thread. A guest's replies of one step are one departure, where each had been moved to its waiter and had an entry in a heap.
- A waiter holds its client itself, so a request no longer allocates a closure.
- Before a run of replies is written, and when sockets are found ready, their connections are fetched in one loop. The misses then overlap, where each used to wait alone between two system calls.
- A vote allocates nothing. We could not see its gain through the noise.

With the first two, and the fetching before writes, a gateway at 15,000/s took 28.5, 27.9 and 33.9 us, against 29.8, 29.5 and 35.3. With all, a client thread's own code took 0.36 and 0.38 times its reads and writes in two profiles, against 0.43 and 0.49.
At 5,000/s, four runs gave 0.95, 1.05, 0.98 and 0.87 times the gateway's cost before. Two builds side by side differed by up to a tenth for no reason, so none of this is exact.

## Prototypes that were not taken

These were built on 9deb3af, and ran beside an unchanged cluster on a quieter machine, where two copies of one build gave 0.986 to 1.005. The figures are ratios of replies per CPU-second.

| | busy | uneven | everyday | why not |
| --- | --- | --- | --- | --- |
| mimalloc on hosts | 0.97 | 1.03 | 1.02 | No clear gain. With huge pages it gave 1.00 to 1.06, but runs that had no slip then had 12 to 18. |
| A tick of 10 ms and a deadline of 11, with the first slice and the sync on the host's loop | 1.07 | 1.13 | 1.15 | It buys with latency: 3.5 ms more at p99, which is then about 25. The same code with the usual tick gave 1.04 to 1.05. |
| A deadline under a tick: 7 ms and 14 | 1.07 | 1.21 | 1.26 | More slips, and a guest that uses over about a third of its clock should slip by itself. |
| Hosts wake by the clock, and not for a frame | 1.00 | 1.02 | 1.04 to 1.12 | A frame that is late waits a whole tick. The gateway would have to ring for those, so this is a ceiling. |

Longer ticks had two traps. With a `grace` under two ticks, offers were silently off, and every reply was a tick late. That is now refused. And with a tick of 11 or 12 ms and a deadline of 10, p99 was 32 to 34 ms even with no slip,
probably because a busy gateway then writes one tick's replies when it should be reading the next tick's requests.

Three rules for overloaded hosts were tried too, at 1.3 times their capacity, where p99 had been 9 s:

| rule | result |
| --- | --- |
| Cut the admitted rate at every repeated slip | 5 to 8% of the capacity was served. |
| Refuse only while releases are late | p99 stayed at 3 to 4 s. |
| Cut the admitted rate while releases are late | p99 0.27 s, with 63 to 83% of the replies. |
