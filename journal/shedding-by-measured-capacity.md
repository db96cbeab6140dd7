# Shedding by measured capacity

## The problem

Hosts that are offered more than they can run should serve most of their capacity promptly, and the rest should be refused. On a schedule that is hard for two reasons. A refusal must not show the hosts' pace unless a slip pays for it,
and the budget pays for one slip in 20 s. And a stall must not be taken for an overload: the first throttle [twice refused over a million requests](one-debt-and-a-ladder-that-lets-go.md#overruns-and-overload) to hosts that were half idle.

That throttle had met only a model of overload, so we first gave it the real thing. Seven hosts shared one core, and ran seven guests whose requests each compute for 400,000 instructions. The clients were open-loop, and did not pipeline.
The rest of the machine was heavily loaded throughout, with a load average of 80 to 140 on 32 cores, and what the one core could run wandered between about 2,300 and 3,200 requests a second.

| the first throttle, from 10 to 120 s | served/s | p99, ms | slips owed at the end | p50 10 s after, ms (18 before) |
| --- | --- | --- | --- | --- |
| 3,900/s offered | 2,540 | 2,273 | 37 to 51, and rising | 82 |
| 9,000/s | 2,628 | 5,184 | 39 to 53, and rising | 82 |

It learnt of a queue only when slips had climbed three rungs in a row, so each probe of the capacity cost several slips and a hold on a high rung. Between probes the guests were on rung 0 with hosts that were nine tenths busy, and slipped again.
The cluster's deadline followed the queue up to 76 ms, and stayed there. At 9,000/s the guests also lost half their speed or more.

## Options

1. **Read only slips, more cleverly.** Three prototypes had done so. A cut at every repeated slip fell to 5 to 8% of capacity. Refusing only while late left p99 at 3 to 4 s. Cutting by a fifth every half second while late gave 0.27 s, with 63 to 83% served.
   We dropped this line on paper. At one slip in 20 s the list says too little, and what tells a stall from an overload, whether work gets done meanwhile, is not in it.
2. **Measure in private, and pay a slip for each decision.** The gateway sees every report. While a queue of saved entries stands, what the hosts finish is their capacity, and one cut reaches it. The price is ten more sizes, or 9 bits of burst.

We took the second. [The manual](../docs/network.md#overload) has the rule.

## What we tried of it

Runs of a minute at 3,500 to 3,700/s, leaving out the first 10 s.

| | served/s | p50, ms | p99, ms | the most owed |
| --- | --- | --- | --- | --- |
| The allowance of 128 ms lapses 2 s after the last refusal, which costs no slip | 2,445 | 148 | 533 | 35 |
| It lasts until a lift, which is a slip; a short queue that stands for long is also cut | 2,334 | 149 | 179 | 21 |
| The same with an allowance of 64 ms | 2,390 | 86 | 278 | 19 |

- **The first row failed only at the lower load.** At 8,000/s it had a p99 of 164 ms. At 1.3 times capacity a guest's limit soon grows past what it is offered. It then refused nothing, lost its allowance, and slipped again and again on hosts that were still full.
- **We hoped that a shorter allowance would do**, since clients with few connections need it. The queue outran it before the next cut, and each such overshoot is a slip and a hold.
- **Those rows aimed at 87% of capacity**, and left the core 90 to 92% busy. We raised that to 90%.
- **A stall fooled the first form.** After a stall the late inputs are all delivered at once, so a second queue forms that seems to have no stall before it. We take that for the cause of the one false cut that we saw. A late median now excuses a queue as a stall does.
- **The simulator found hosts that were 2 s behind and showed no queue at all.** A replica that is behind runs many entries as one plan, and may store a checkpoint in the middle. The log was then cut past the entry that the gateway was waiting for, and it took that for no lag. The same fault hid congestions.

- **A dip in capacity was remembered for too long.** With other programs straying onto the core and the clients, runs of two minutes left the core 73 to 87% busy. A deep cut now halves the period, and the limit may be saved up for 43 ms and not 24.
  We changed both at once, and then also gave the experiment priority on its cores, so we cannot say what each was worth.

## What it gives

| from 10 to 120 s | served/s | the core was busy | p99, ms | slips owed at the end |
| --- | --- | --- | --- | --- |
| 3,700/s offered | 2,427 | 95% | 177 | 14 to 17, and one guest 31 |
| 8,000/s | 2,480 | 95% | 161 | 11 to 20 |

The second run had a p99 of 275 ms in its first minute. With uneven guests, 256 connections each and clients that retry, an earlier form served 2,253/s at 206 ms. All limits were lifted within 4 s of the load's fall.

What is still missed:

- **The cluster's deadline can still rise.** A guest with a limit has no vote on it, but the guests beside it have. In these clusters, which were seconds old and on a noisy machine, it often ended at 33 to 60 ms, and replies stayed that much slower after the load had fallen. We then took the vote from any guest whose hosts had had a queue in the last second. In four runs since, p50 was back within 1 ms.
- **A client that is itself short of CPU adds its own lag** to the 150 ms. One written with Node's `http` ran 0.1 to 1.3 s late at 7,000/s, and saw a p99 of 0.5 to 3.6 s. When its requests came in clumps a second apart, the limit admitted only 796 a second, and the core was 37% busy.

## Noise

On 1.8 million recorded steps of ten noisy machines, 4.7 hours of one guest, we counted every late copy as a queue of saved entries, which is the worst case. That brought one cut, and 912 refusals in 14 million requests.

On real processes at half the capacity, we stopped all seven hosts for 20 ms to 1.5 s, about every 9 s and up to four times in a row. In 100 s the two guests whose slips we listed had no cut. 1,544 of 119,011 requests were still refused, as 1,441 of 155,805 had been before:
hosts that are a second behind are a congestion. Those congestions also halved the guests' speed, as they had before, since a guest that works off a stall looks like one that computes. That is not mended.

## The guest's own queue

A guest that was too slow by its own clock was refused only once an input had waited for 2 s. Simply lowering that to 100 ms would refuse requests after every slow request, upgrade and failover. Those queues grow while nothing is taken, and then shrink. An overload's stands while the guest works.
So replicas now also say whether they have more left than they took since the last sample, and whether that has shrunk. The memory of several samples is the gateway's, since a replica that was restored from a snapshot has none, and would disagree with the others.

A guest whose clock allows 416 requests a second served 415 of 540 offered, at a p99 of 187 ms, and 414 of 1,250 at 314 ms. Samples are 100 ms apart, and at three times its capacity one open sample admits 300 ms of work.

## A hold that outlasted its use

In one seed of `slow-replicas`, hosts recovered just as a slip ended on the top rung, and the guest kept that rung for over 3 s more. A hold is there to space slips out, and a slip that took 2 s has done most of that itself.
So a hold now counts from the deadline that was missed. That replaces the rule that skipped a hold shorter than its rung's wait.
