# A loop runs short jobs itself, and a deputy stands in

## The problem

A host's syncs and guest code must never hold up its loop, so they ran on other threads. Under uneven load, `perf` gave
about a third of all CPU time to going to sleep and waking others. A tick woke a host's threads seven or more times,
and each wake-up cost 30 to 60 us, work included, mostly on a cold core. A batch of payments needs less than that.

## What was tried

All on a shared, overloaded machine, with the variants running side by side on the same seed: 12 hosts, 14 guests,
10,000 requests/s with bursts. The figures are the hosts' CPU-seconds in 8 s.

| | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| hand every job to a worker | 14.3 | 13.9 | 13.5 |
| **own thread, with a deputy** | 12.8 | 12.7 | 12.5 |
| own thread, with nobody watching | 9.1 | 9.0 | 9.1 |

The last row is the ceiling, and is not allowed: a slow disk would then delay outputs, and one tenant's code would delay
another's proposals.

These gained nothing that we could tell from noise:

- Pinning each host to one core (this one was not run side by side).
- A short scheduler slice (`sched_setattr`, 300 us) for the loop and the log. It cost 5 to 8% more CPU.
- mimalloc in place of glibc's allocator.

## The choice

A loop that is about to sleep, and has a job for a lane whose workers are all asleep, runs that job on its own thread.
Before it does, it puts its epoll descriptor into the set on which a deputy thread is already asleep. That is one system
call and wakes nobody. If a frame or a timer comes during the job, the kernel wakes the deputy, as it would have woken the
loop, and the deputy takes the turn. So nothing waits for a job, and usually no thread is woken for one.

A thread cannot lower its priority and take it back. So once guest code has kept the loop's thread for 1 ms, it goes to
the low-priority workers for the next 20 ms.

It saved 7 to 10% here. The shared disk was slow, so a sync often lasted into the next tick and woke the deputy after
all. And a loop that is blocked takes several frames in one go, which flatters the last row.

Workers are still woken sparingly. A turn's jobs go to one thread, and a second joins only when a job has waited 250 us.

## The present thresholds

An idle loop runs the log's syncs and guests' code itself, unless they are likely to take 2.5 ms together. After 1 ms of guests' code, waiting jobs go to workers. If one job keeps the thread for 4 ms, another thread takes the loop over.
