# The meter, turned on

## The problem

Each defence against one host guessed why a second seat was late. The guesses halved honest guests, suspended one for 147 s behind a slow gateway, and had 85 to 185 of 600 healthy replicas replaced. Five attacks still got a key in minutes.
The scripts `slow-gateway-suspends-its-guests` and `one-batch-slows-a-guest-for-long` show the first two. Their tests are `Ladder.AMinuteOfSlowLinksToAllHostsCostsNothingFiveSecondsLater` and `heavy-on-a-noisy-host`.

## Prices and rate

[The meter that only counted](a-meter-that-only-counts.md) charged 1.5 + 2 log2 *g*, and was meant to reach its top at 96 bits and pay off 120 an hour. Plain digits of five bits use 63% of what that charges, which is 136 bits in an hour, and the best code 87%. So it could not meet the aim of 128.

These are replays of 1.8 million steps of noisy machines. Each cell is the median guest's p99 and the overall p99, in ms. The replay has the old holds and evenly spaced rungs.

| price | free, top, an hour | the best code tells | deadline 26 | deadline 35 |
| --- | --- | --- | --- | --- |
| no meter | | | 38, 53 | |
| 1.5 + 2 log *g* | 32, 96, 120 | 189 | 54, 293 | 47, 301 |
| the same | 20, 59, 76 | 118 | 100, 545 | 53, 554 |
| the same | 27, 81, 54 | 118 | 70, 547 | 51, 554 |
| 2.5 + 1.5 log *g* | 26, 79, 53 | 118 | 69, 545 | 47, 313 |
| 3.5 + 1.5 log *g*, cheap repeats | 25, 75, 50 | 118 | 82, 548 | 51, 557 |
| 6 + log *g*, cheap repeats | 24, 73, 49 | 118 | 84, 547 | 50, 558 |

The price hardly matters, and a high top is worth more than a high rate. We chose cheap repeats, since a stall of 2 s then costs 7.5 bits of tries and not 32, with 32, 80 and 60, and wider low rungs. That very point was not replayed.
A perfect code could tell about 131 bits with it, and one last slip.

## The old rules against the meter

| in order of weight | old rules | meter |
| --- | --- | --- |
| One slow host shifts nothing (`one-slow-host`, `same-slips`) | holds | holds |
| Silence behind a slow gateway | 68 to 147 s | 1 s |
| Speed 40 s after one large batch | 12 to 50% | 100%, owing 38 bits |
| `heavy-on-a-noisy-host` | halved | not slowed |
| A second host just late on any rung | 128 bits in 183 s | 84 to 96 in an hour, over 20 seeds |
| Crashing one of three hosts | 128 bits in 148 s | in 151 s |
| p99 on noisy machines | better, as above | |

The old rules' figures are from earlier runs, and not from runs in turn. The meter wins on all but the last row. It loses that by much: [see below](#what-is-left).

## Holds

With the bound in the meter, a hold need only keep lasting lateness from making many slips. So it begins at 32 ms and doubles, where it was 250 ms for each slip owed. Its gain in p99 was not timed. [A hold of 64 ms](following-the-tail.md) had been the largest gain tried.

## What went wrong on the way

| first try | what happened | now |
| --- | --- | --- |
| A long grace as soon as a step is late | Two slow hosts never moved a median. | Only after about three graces, behind an undecided batch, or with 16 bits owed. |
| Charging every try while three seats vote | Seats rejoin a new gateway one by one, so failovers ran up a debt. | The step that ends an outage is free. |
| A wait longer than `--reply-timeout` | Every request got 504. | The wait does not count. |
| Doubling a hold for a slip within it | One bad second was held for four. | That is the same trouble. |
| Short holds after charged slips | Two disks with 60 ms of delay cost 74 bits in 1.5 s. One late median a stall alone left 73. | With a hold of 4 s from 16 bits on, 45 after 8 s. |
| That hold on every rung | A guest waited up to 2 s, 3 s after its hosts had recovered (`slow-replicas`). | Only up to two strides. |
| The key attack listened for holds | It had no key in its time, even through two hosts. | It listens for single late replies. |

## What is left

Where CPU is short, seats are late in pairs all the time. With 15 hosts on four busy cores, every guest owed 53 to 81 bits within four minutes, and guests behind slow gateways did on the fleet too. They then wait up to 2 s, and pay off a bit a minute.
Not tried: charging nothing when the gateway itself stalled between two seats' frames, and giving a guest in debt a fourth seat.

The bound's last term is one row of charges. Late medians that are already decided can add to that, which is why a guest that owes 16 bits has none. That argument is by hand.
