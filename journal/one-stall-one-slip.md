# One stall, one slip

## The problem

The model of the second schedule counts one slip for a stall. A real busy guest had 13 late steps, 7 late saves and 8 late medians in two minutes, from the same stalls. We put that into the model, on the record of ten real machines, with a deadline of 27 ms:

| a stall is a late step, and | p99, ms | slips an hour | time on a rung |
| --- | --- | --- | --- |
| a late save, and a late median beyond 25 ms | 548 | 79 | 8.9% |
| a late save only beyond 256 ms | 547 | 63 | 6.4% |
| and a late median only beyond 60 ms | **52** | 53 | 3.3% |
| and beyond 280 ms | 51 | 51 | 3.2% |

The guests of the worst machines went over their burst, and then kept a high rung. So what the budget buys depends as much on how stalls are counted as on the deadline.

## Grace follows the deadline

With a grace of 25 ms and a deadline of 27, every late sync was a late median too. We first raised the default to 60 ms. Tests then showed what that gives up: two hosts that are 50 ms slow no longer moved the median, on machines where 50 ms is far from normal.
Grace is meant to lie above a healthy host's hiccups, and the deadline is a measure of those. So it is now at least twice the measured deadline: 25 ms on good machines, as before, and 54 on those.

## A 202 leaves with its step

Two copies of a step prove that its inputs are saved, so 202s can leave with it, and need no slip of their own. But they must go on while delivery is paused. Their own gate therefore stays, and opens later.
We first gave it 256 ms. The simulator demands a 202 within 100 ms in a pause, so it is 64.

## A large batch is due later

Five guests with bursts of up to 2 MB slipped 5 to 21 times in 40 s, on a loaded machine. In a second run they took the cluster's deadline to 76 ms. No one deadline fits both a batch of 2 kB and one of 2 MB.
A batch's size follows from arrivals, so its step can be due later at no cost to the bound: by 8 ms for each MiB. Such steps no longer vote on the deadline.

**That was not enough.** On a quiet machine, bursts of 2 MB still missed their longer deadline: beyond the 15 ms that they were given, the second copy took 17 ms at the median and 36 at p99. The steps after a large one, which have no inputs, took 6 to 12 ms at the median and up to 34.
Those do vote, and the deadline went to 60 and 76 ms. We had chosen 8 ms to fit the aim of 50, without measuring what a MiB costs.

With 20 ms for each MiB, in one run, the guests had 2 to 5 slips and the deadline ended at 25 ms, but p99 was still 93 to 117 ms. With the logs in memory it was 67 to 88. So no allowance alone meets the aim: a large request's way must get shorter. We left it at 8.

## What we tried and left

**Shorter holds for a guest that owes little.** One stall costs such a guest half a second on a rung, which is what decides p99 on a quiet machine. A hold of 8 ms times the square of the debt changed p99 by under 1 ms on the record, and made a bad half minute cost 21 late steps and not 15.
No hold for the first two slips made it 18. Both broke the test that allows 17, and removing the stalls did more. The holds are as they were.

**A rung that follows the debt beyond the burst**, in place of keeping the last slip's. It took the first row's p99 from 548 to 291 ms, and changed nothing once stalls were counted as above.
