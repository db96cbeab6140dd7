# What grew in the hosts

## The problem

Under a steady load, with full key tables, the hosts' memory rose by 0.3% a minute. `benchmarks/cluster/run steady` shows it on twelve hosts: 166 MiB after
four minutes, and 179 after fourteen. Controllers were flat, and gateways rose only at first.

## Where

We added up `/proc/PID/smaps` by kind of mapping, once a minute. The guests' own memory and the main heap were flat from the third minute. All of the growth was in glibc's
other arenas: 34 MiB after one minute, and 49 after eighteen.

Nothing leaked. A host starts its workers when it first needs them, and each gets an arena. The loop itself moves to a standby thread during a long job, and allocates
frames there. Each arena keeps the most that it has ever held, and each thread meets its own worst moment at a different time.

## Options

| | the hosts' heaps, MiB | |
| --- | --- | --- |
| an arena for each thread | 91 at first, 108 after 18 minutes | |
| **one arena** | 69 at first, 73 from 10 minutes on | Chosen. |
| one arena, and `malloc_trim` once a minute even when busy | 55 to 66 | A trim took 0.3 ms on `everyday`, but 2 to 7 ms on `busy`, holding the heap's lock. While one of a guest's hosts is slow, two such pauses a minute could use its whole budget of slips. |

One arena has one lock. A host's threads seldom run at once, and most small allocations come from each thread's own cache. We did not measure a host with eight
guest threads that are all busy.
