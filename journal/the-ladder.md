# Releasing on a schedule, and the ladder of slips

With outputs released at their second copy's arrival, a neighbour on one host signalled to a guest's clients at several bits a second:
see [attacking with guests](attacking-with-guests.md). The old `--release scheduled` held a reply for a fixed time, but let a late one
go on the very next tick, so a guest that steered itself to that edge leaked too. [docs/schedule.md](../docs/schedule.md) describes what
replaced both. This page has the choices on the way.

## How a slip ends

The plan was that each late copy waits for the next rung. Taken one output at a time, that shows which outputs were in at each rung, which is
many bits for one stall. So the gateway has to know that a whole step is complete, even one with no outputs. It takes that from the entry that two
replicas have executed, and from their next planned activity. Three rules were weighed on paper.

| a slip ends at the first try at which | fault |
| --- | --- |
| everything that is due is in | Hosts that are always 1 ms too slow never end it. |
| the first late step is in | While hosts catch up, every following step is a new slip. One stall spends the budget. |
| **the first late step is in, and the guest then rests on the lowest rung that the later steps meet** | Chosen. It costs under 4 bits more for each slip. |

Pure doubling has tries at 1.28 and 2.56 s, so a failover of 1.3 s would look like one of over 2 s to clients. Tries are therefore never more than
320 ms apart. That makes about 100 lengths where there were 12, which is 3 bits more. With both, a slip is worth some 26 bits, twice the
plan's 13, which counted only its moment. That is why the refill is 120 an hour and not 300.

## One stall is not always one slip

A late median, a congestion and a jump of the clock each show a moment that the late step did not. Calling them one slip would have
needed about 35 bits for every slip, the smallest too. They are charged apart instead. A short stall is one slip, and a long one is several.

The plan also widened the anchor's delay on each rung. The deadline already covers the way down, so that was left out.

## The first ladder collapsed

It had a budget of 128, one rung for each slip beyond, and from rung 3 on it cut the admitted rate and the speed. It passed 1,500 simulator seeds and the short
promise check. Then it met load. These are three alternate runs of 15 s on a 32-core AMD machine, of which the baseline already fills most.

| | baseline | first ladder |
| --- | --- | --- |
| `small`: p50, p99 in ms | 9.5-9.6, 12.5-12.7 | 14.8, 17.7 (two runs) |
| `uneven`: p99 | 30-32 | 45, 51, and one run that failed with unanswered requests |
| `busy`: the worst guest's p99 | 46-114 | **20,000 and 28,000** |

The long promise check found the same from the other side: on a loaded machine a guest was suspended after two minutes of faults. There were two wrong guesses.

1. **That cutting the rate relieves the hosts.** A guest at 5,000 requests/s met its halved limit, and its clients' retries then kept it over that for good.
2. **That one budget can serve for hiccups and for failures.** A machine with more than two hiccups a minute keeps every guest at the very end of its
   budget. Each failover is then a rung, though no rung prevents a failover, and twelve suspend the guest.

A gentler slope, such as 64 slips to a rung, was rejected on paper: the way down is fixed at one slip in 30 s by the bound, so it would take half an hour a rung.

So hiccups have a small ledger of their own, which lengthens the deadline early and cuts nothing. The budget that the bound rests on went to 500. The price is
the bound's burst, which rose from 3,660 bits to over 13,000. Its rate is unchanged.

Halving the speed of a guest that its hosts cannot run had the same flaw in small: a guest that merely answers requests does no less work for it. It now applies only to one that
was computing.

## Two more faults under load

- **A rest doubled an outage.** A gateway froze for 0.93 s. On waking it found the first late step in and the later ones not, so the guest rested on the rung of 1.28 s, for
  1.28 s, though its hosts had caught up within milliseconds. The long promise check saw a pause of 2.2 s. A rest now lasts 320 ms at most.
- **A late gateway charged its guests.** Releasing a tick late counted as a slip even when every copy had come in time. No rung prevents that, so on a saturated machine
  guests went to rung 4 for nothing, and a gateway that was starved for 4 s cost a bystander 90 slips. Only a copy that comes late is now a slip.

The same three alternate runs, after each change:

| p99, ms | baseline | two ledgers | and those two mends |
| --- | --- | --- | --- |
| `small` | 12.6-13.0 | 17.9 | 17.9-18.1 |
| `uneven` | 25-39 | 183, 350, 379 | 92, 150, 195 |
| `busy` | 32-44 | 169, 187, 193 | 86, 87, 89 |

No guest collapses any more, but a machine that is full cannot keep a deadline of 10 ms, and doubling is a coarse way to find the one that it can keep. One more set of runs,
with two ledgers, was taken while other work held up the machine's processors. There the baseline's `uneven` had a p99 of 43 ms to 4 s, and the ladder's 0.6 to 17 s.

## What the long promise check then said

It made 2.5 million requests through 555 faults with the default settings. No answer was wrong, the longest pause was 1.45 s, and no guest went above rung 4 or had under 302 slips left. Four rules broke.

| rule | cause |
| --- | --- |
| One slow host shifts nothing | The rule was wrong. The probe changed gateway during the quiet time that it was compared with. Measured from that change, the shift was 0.18 ms and not 2.64. |
| A quiet guest is not refused beside a flood | A planned move fell in the flood, and requests that waited for it got 503. Not mended: they should be redirected. |
| A quiet guest hardly waits beside a flood | On a gateway with 5% of a core its p90 was 0.33 s. Copies that the gateway reads late count as late. Not mended: frames should be dated by the kernel, as inputs are. |
| A gateway that comes is given its share | See [sharing guests among gateways](sharing-guests-among-gateways.md). |

With the first and the last mended, the same seed passed. The other two causes are still there, so that pass is partly luck.
