# Bystanders that tenants can reach

This was built, measured, broken and **not kept**. [Controllers are the bystanders](controllers-as-bystanders.md) instead. [The patch](patches/bystanders.patch) has the code and the attacks, on commit da68924b.

## The problem

With sixty hosts on one disk, a traced run of starts and stops had a p99 of 78 ms, of which the stalls themselves were 23. Of 498 late steps, 441 lay in a stall of many hosts' syncs.
The schedule made the rest: a deadline that had grown, the meter's waits, and holds of 4 s. No rule for holds can mend that. If a guest were prompt 2 s after any slip, a sender would get 2 bit/s.

A prototype did not judge a step until two thirds of the other busy hosts had logged its tick. For half the guests of one run, that took the p99 from 148 ms to 22. It metered nothing, and its set of hosts followed the traffic.

## What was built

On each tick that sealed a batch, a gateway asked a fixed, secret panel of twelve of its hosts to sync. No tenant had replicas on over six. A *look* at two thirds of the deadline counted the answers, and the step waited until a look passed.
A look passed never with 0 or 1 answers, always with 6, and by a secret draw between. One with 1 to 6 was *close*, and dismissed the panel for 40 minutes by a chance of 1 in 375.
With that came a deadline that only the operator sets, and a grace that is always 2 s.

## What one host can decide

Any rule that goes from "all have answered" to "none has" changes its outcome at some single answer. We tried to price that in several ways, all on paper:

| way | why not |
| --- | --- |
| A fixed threshold, charged like a count of one | It falls on a look in 5 to 10% of stalls, at about 5 bits. That is hardly less than the seats pay without bystanders. |
| Small fractions of a bit, on the guest's own meter | A host could then choose the tick on which a band is crossed, for 0.04 bits. |
| Asking only when a seat is late | It is nearly free, and sees a stall's start better. But a seat, or another guest's traffic, then decides whether a stall is waited out: a bit for each stall. |
| A fresh secret sample of all hosts on each tick | One host tells over ten times less. But a tenant with a third of the hosts sways the same share of looks, and there would be many more of them. |
| **A secret threshold, and dismissal by chance** | Built. |

With a secret threshold, what a host tells falls with the square of the number of steps in the ramp. A counter of close looks would show when it ran out, which costs about 12 more bits. A dismissal by chance has no state, so 24 bits buy 375 looks.
Those 24 bits, and 36 an hour, are just what the cluster's choice of deadline had cost. So the two changes had to come together. Late medians were no longer a question of the meter either, and the bound would have fallen from 147 and 84 to 145 and 83.
The price is that this part of the bound is a mean over the gateway's draws, and not a count of lists.

The panel includes a guest's own hosts. Leaving them out would allow a larger budget, since no host would be both, but each guest would need looks of its own.

## The threshold

We recorded when each host answered each tick in `churn`, on a machine of 32 cores, and replayed 38 s under several rules. The usual answer took 6 ms. Each cell is of three runs.

| a look is close from | first look, ms | steps that found one copy | that found none | close looks a gateway |
| --- | --- | --- | --- | --- |
| no bystanders | | 1,054, 279, 890 | 1,501, 304, 1,440 | |
| 1 to 6 | 7 | 574, 43, 442 | 133, 23, 94 | 721, 230, 748 |
| **1 to 6** | **8** | 782, 95, 564 | 196, 35, 158 | 424, 98, 410 |
| 1 to 6 | 10 | 1,150, 201, 911 | 368, 49, 299 | 288, 46, 256 |
| 1 to 6, and 4 ms more for 1 s after a wait | 8 | 645, 62, 494 | 187, 26, 111 | 244, 43, 240 |
| 5 to 10 | 8 | 286, 15, 189 | 51, 14, 30 | 678, 205, 675 |

The higher ramp is much better, but three late hosts could then cause waits, and in these clusters every tenant has about four of any twelve. The short hold halves the looks, but puts 54 to 76% of ticks at 16 ms, too near the aim of 25.

## Results

`churn` for 42 s, alternately, with 0.15 to 0.71 cores stolen. Hosts then wrote 37 times what clients sent. The two changes were not measured apart.

| | before | after |
| --- | --- | --- |
| p50, ms | 53, 65, 64 | 25, 19, 24 |
| p99, ms | 289, 272, 162 | 196, 181, 182 |
| slips | 1,364, 1,274, 1,340 | 758, 519, 651 |
| deadline, ms | 45, 60, 60 | 12 |
| replies per CPU-second | 1,261, 1,253, 1,291 | 1,153, 1,260, 1,156 |

The second build also wrote a line for each answer, so its CPU is an upper bound on the cost.
In four seeds of `common-stalls`, the p50 fell from 27 to 44 ms to 16 to 19, the p99 from 52 to 85 to 20 to 29, and the charges from 52 to 61 bits to 28 to 46.
What is left is the first tick of a stall, on which some hosts are through already. The prototype's higher threshold left 6 to 20 bits.

## How it was broken

Our own attacks stalled all hosts every ten seconds, and gave the receiver each stall's moment. One bystander, or a tenant on a third of the hosts, told 0 to 2.5 bits in an hour, in the ten runs that were finished. **Those attacks were too weak.**

A second attacker needed no stall. It is enough that the other hosts answer just after the first look, as in another zone. A tenant on four of twelve then chooses between three answers and seven on every tick, and the sevens are not even close looks.

| sender | bits in each seed |
| --- | --- |
| one bystander | 4, 13, 13, 21, 21, 27, 36, 40, 46, 52 |
| a third of 12 hosts | 7, 17, 25, 37, 124, 241, 323, 377, 388, 562 |
| a third of 18, 27 and 36 | 1, 13, 63; 4, 10, 193; 8, 13, 41 |

The 323 bits took 32 s, with no slip and no charge. The proof for one host held, but our aims were 10 bits for one and 128 for a third.

## What cannot be had

- **Dropping hosts that are always late** would pass that story and mend nothing. Any stall of some hosts lets a tenant with several places turn a sure pass into a wait, and the moment of a rare wait tells about ten bits.
- **Charging all that a tenant could decide** means a bit for each look that finds from two to nine. The recorded disk would use up 128 bits in under half a minute.
- **One place for each tenant** needs 120 tenants, with ten on each host.

Even as built, the bystanders would have lasted two or three minutes in forty on that disk. Each gateway took 500 to 750 close looks in a run, and sixty hosts allow 1,875. So a run of a minute flatters them.

A panel that tenants can slow must be rationed, and a rationed one cannot follow a noisy disk. What is left is a panel of nodes that run no tenant's code.

## The deadline and the grace

They stay as they were. We saw three things while they were changed:

- A fixed deadline must reach running guests, or an operator who is told that it is too short cannot act.
- With 12 ms, a long grace and no bystanders, two seeds of `noisy-machines-briefly` had a p50 of 146 and 272 ms, and under 1% of replies over half a second. That is within [today's range](the-meter-on-noisy-machines.md), but a whole hour is worse, as the last section shows.
- A long grace makes late medians no question of the meter, which takes 2 bits off the bound.

## Next: bystanders beside which no tenant runs

A second version, whose code was lost, asked three hosts with no slots, each on a machine with no replicas. It needs no draw, dismissal or count of tenants, and nothing is metered. With the fixed deadline and the long grace, the bound would be 121 bits and 47 an hour.
They are idle, so it asks them a third of the deadline *after* the tick. That meets any stall which caught only some of the entries, and so mends the first tick.

| | today | with three such bystanders |
| --- | --- | --- |
| `common-stalls`, four seeds: p50 and p99, ms | 27 to 44, and 52 to 85 | 16 to 17, and 20 to 23 |
| slips, and bits charged | 30 to 50, and 52 to 61 | none |
| `noisy-machines`, an hour: p50, ms | 333 to 336 | 157 to 159, and 63 to 64 with four seats |
| The attack beside far hosts, six seeds: bits | | 0 or 1 |

On real processes, 30 pauses of all six hosts made no slip in two runs, and 10 to 14 in four runs with no bystanders. It has not been run on a loaded disk, where an idle host may answer well before the busy ones.

The fixed deadline still costs a cluster that has no bystanders. Over an hour of `noisy-machines`, 7 to 24% of replies then take over half a second, against 0 to 3% today, though the p50 falls to 273 ms.
So `tercet up` and the inventory must provide bystanders before the choice of deadline can go. Whoever can stall a disk that most of them share delays every guest's replies, unmetered.
