# Proposing in advance

## The problem

At 4b245d3 the busy load gave 11,700 replies per CPU-second, and the uneven one about 6,000 (on a 32-core Intel machine, like every figure here).
The profile was flat, and we had stopped. But much of it was paid by the tick and not by the request: syncs, frames, TLS records and wake-ups. And the tick
could not be longer. A reply took two rounds, one for the batch and its proposals and one for the decision and the outputs, so a median of 10 ms needed a tick of 2.

## Options

1. **Fewer bytes on the disk**, by compressing batches. Dropped after one measurement. Thirty writers that sync every 2 ms wait 1.29 ms with 26,000 bytes
   each, and 1.16 ms with 2,000. The disk counts operations. We had blamed its bytes for the latency, wrongly.
2. **Proposals in the same frame as outputs.** On paper, 6% of the uneven cost. It fixes how the slack is split between the way down and the way up, so more ticks would be missed.
3. **Run ahead on the anchor, and roll back if the median is later.** One round. But a replica rolls back by restoring a snapshot, and it must do so just when
   the other two are slow. One slow host and one hiccup would become three slow hosts. And a new gateway would have to guess which anchors had been acted on. Dropped on paper.
4. **Propose before the batch exists.** A replica that is at most `grace` behind proposes the anchor. One that has run everything up to tick *t* is,
   by that very definition, at most `grace` behind until *t* + `grace`. So it can say so at *t*, with the outputs that it sends anyway. The gateway then knows the median
   when it seals, and the batch and its decision are one entry. Recovery is untouched, since nothing is decided that is not logged with its batch.

## The choice

Option 4, with a tick of 5 ms for all. The old way remains for a batch that has no two offers. Single runs of 14 s:

| | busy: per CPU-s | p50, p99 ms | syncs a host and second | uneven: per CPU-s | p50, p99 ms |
| --- | --- | --- | --- | --- | --- |
| two rounds, ticks of 2 and 6 ms | 11,668 | 13.9, 67 | 452 | 6,117 | 17.3, 46 |
| offers, tick of 5 ms | 15,529 | 9.4, 19 | 261 | 7,065 | 10.0, 19 |

A host should sync 200 times a second at most. The rest were frames that came after it had stopped gathering: a gateway needs a millisecond to send to fifty hosts.
Gathering for 300 us a link, and letting a guest keep the loop's thread for 1 ms, gave 16,985 and 8,102. A delay of 1 ms, so that outputs reach the gateway after it has sent
the next tick's frames, gave 17,617 and 8,804, and cut the uneven load's missed ticks from 38% to 11%. It also put the busy median at 10.3 ms, so the default is 0.75.

## What it gives up

The brief has each replica propose a time for each event. Now a healthy replica usually proposes for the next 25 ms of events, before it has seen them. Every decision
is still the median of three, and none is made while a seat is down. But two hosts that freeze together get about 30 ms of batches at the anchor, where they would have had late medians.
The guest learns less from that, not more. `--grace` under two ticks brings the old way back.

## What went wrong

- **We raised `grace` to 50 ms**, for fewer polls. The simulator's control failed: two hosts paused for 80 ms no longer moved the median. With offers it takes a
  pause of up to twice the grace. It is 25 again.
- **An offer first bound its seat**, also for a batch that arrived undecided. A host behind 60 ms of network then renewed, with each late batch, an offer
  that covered the next, and proposed the anchor for ever. Two such hosts would never have moved the median. Now an offer counts only at the sealing, and a seat makes none that has lapsed already.
- **Polling only when offers are missing** is the obvious rule, and a leak: a host would choose the tick on which an input is sealed. The gateway goes by its own arrivals alone.
  The obvious rule is now a planted bug.
- A second reader found three more. A gateway that was late for every tick polled for ever and sealed nothing. A poll made the gateway forget an offer that the seat never repeated. And a newly
  seated newcomer made no offer.
- The longer tick quietly loosened two checks whose tolerance was "a tick": the audit's on release times, and the count of missed ticks. Both are 2 ms again.
