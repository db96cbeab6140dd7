# Slowing a guest that makes itself late

## The problem

`long-bursts` read one host at up to 0.46 bit/s. Its guest runs code that takes about four times as long as its clock charges, so a burst of 200 ms reaches the deadline of rung 4. That rung costs no
speed, and over 400 slips were left to spend there. At the edge, a neighbour on one host decides whether a burst slips. See [attacking the schedule](attacking-the-schedule.md).

A slower clock closes that: once the hosts keep up with the clock, no burst builds up a lag. The question was which slips should slow it.

## The options

| a late step slows the guest if | fault |
| --- | --- |
| the guest was computing across steps | That follows from its program, so it would add nothing to the bound. But a receiver can cut its burst into pieces that each end within a step, and the lag builds up just the same. And an honest guest that always computes would be slowed by every failover. |
| two seats had logged the step, and not run it | A host that is short of cores looks the same. Slowing its guests then gives them a backlog of their own. |
| **a replica spent more real time in running the guest than passed on its clock** | Chosen. It is the cause itself, and halving the speed removes it, so the loop settles. It tells one more bit about the hosts. |

The first two were rejected on paper. The third adds one to the nine kinds of slip that have a rung, which is 0.15 bit for each slip, or 0.005 bit/s on the bound.

- **One replica's word is enough.** With two, a receiver could choose code that only the slowest of its hosts overruns, and let the neighbour's host decide the rest.
- **The time is the slice's own stopwatch, and not CPU time,** which would cost a system call for each slice. A slice counts for 1 ms at most, so a machine that stalls in the middle of one does not count against the guest.
- **Only the speed is halved.** Cutting the admitted rate is what made [the first ladder collapse](the-ladder.md#the-first-ladder-collapsed).

## What it leaves

Work that the hosts do keep up with can still reach the deadlines of rungs 0 and 1 within a single step, and so can large bodies and outputs. Those slips are hiccups. There are 62 of them, and then one in 45 s.
Fewer would lift an honest guest off rung 0 on the machines that we measured, where it had 30 to 81 slips in ten minutes.
