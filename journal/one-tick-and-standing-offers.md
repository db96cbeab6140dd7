# One tick of 8 ms, and offers that stand

## The problem

On everyday traffic most guests are quiet, and cost is paid by the tick and not by the request. A host's turn took about 650 us, of which its guests' code had 50.
So what counts is how often a host wakes, and the schedule had left no latency to spend on that: p50 was 18 ms where 16 is asked, and on separate machines p99 was 25 to 27.

Two mechanisms were working against each other. [Even ticks](even-ticks-for-quiet-guests.md) let hosts sleep through every other tick of 5 ms. But after a lull of 20 ms the gateway
had to ask the seats to renew [their offers](proposing-in-advance.md), and did so on just those odd ticks. With 150 guests by Zipf's law, hosts synced 156 times a second, and woke more often than that.

## Offers

We had tied an offer to the clock: "whatever is sealed in the next 25 ms". But a seat is behind only from the first entry that it has not synced, and an idle guest has none.
So the offer can be tied to the log: "the next entry, whenever that is, and 25 ms after it". The gateway works the end out from its own log, and the message, the renewal, the
cadence and two planted bugs went.

It gives up this: two hosts that stall while a guest is idle no longer move the median of its next batch. The guest gets that batch at its anchor, and the reply is late instead. That is one slip where there were two.

## The tick

A reply waits half a tick on average, then the deadline of 10 ms, then 1 ms for its place. So p50 at 16 ms allows a tick of 9 ms at most, and 8 is the longest that divides a second, which
gateways need to [tick together](ticking-together.md). The 0.75 ms of delay went too: it kept releases clear of the sealing, which the longer tick now does by itself.

| | turns a second | p50, ms | the slowest reply, ms | left for the hosts, ms |
| --- | --- | --- | --- | --- |
| 5 ms, with even ticks | 100 to 200 | 18 | 22.75 | 10.75 and the place |
| **8 ms** | 125 | 15 | 20 | 10 |
| 10 ms | 100 | 16 and the client's share | 22 | 10 |
| 10 ms, with a deadline of 9 | 100 | 15 | 21 | 9 |

The last row would be about a tenth cheaper, and we did not build it. Its step is longer than its deadline, so a guest that uses most of its clock would slip on every step, and the
shorter deadline makes slips commoner for all. `--tick 10ms` gives the third row to an operator who wants it.

## What went wrong

- **It was no cheaper than 1633007.** With the direct log too, everyday traffic gave 2,614 to 2,751 replies per CPU-second against 2,370 to 2,617, and the busy load was 5% dearer. It won back what the schedule and
  tenant-aware placement had cost: that placement spreads 450 replicas over 263 links, where there had been 182.
- **The renewal had a second job.** Its answers carried the hosts' calendars. Without it, an idle guest's next batch was dated by a vote up to 1.5 s old, and a test of wrong calendars failed. A host now speaks up when its calendar is stepped.
- **A pause of exactly 2 s could close an idle link**, though the documents say 3. The ping left after 1.5 s and had 2 s to be answered. The new phase of the ticks found that in the strict budget's simulated day. Pings now leave after 1 s.
- Four tests had leant on the lull. They stalled two hosts, sent one request, and expected a late median, or a slip apart from the start's. They now send the request that makes the offers lapse, or wait for the start to end.
