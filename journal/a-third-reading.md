# A third reading

Offers, the poll, the cadence and the new schedule came in within hours of each other. Someone who wrote none of it then read
the protocol, host, gateway, storage and node, and ran 100,000 seeds, which nobody had done since. Nothing was found that lost data or gave a wrong answer.

## Bugs in the system

Each has a test that failed before its fix.

| bug | found by | fix |
| --- | --- | --- |
| A seat is replaced, and in the same commit made the newcomer, to make room. The gateway saw no change of member, so the seat went on proposing, and was convicted of diverging. | seed 71399 at 8e54b5c | Losing a seat ends the session. |
| The swap and the end of the leaver's residency are one commit. A leaver that heard first said that it had no such guest, and deciding stopped until the gateway heard too. So a slow host could delay replies, by being replaced. | reading | Once the swap is safe, that answer is ignored: the leaver is a slow seat. If no swap comes, it falls past the bound. |
| A laggard's log can be cut at a checkpoint in the middle of a passage. It then found no unfinished entry, and offered the anchor from 90 ms behind. | reading | The first entry that is kept stands for those before it. |
| The default hold was lowered to 9 ms, to end on the third tick. Admission rounded it up to 10 again, as it did any cluster's own. | a stopwatch: 28 ms against 10 to 15 | No rounding. The default is 10 ms, since every published figure for scheduled release was measured with that. |

We tried to show the second with dense traffic and a slow etcd in the `noisy-neighbour` story. It passed all 1,500 seeds, and we did not find out why. A unit test shows the bug at once.

## A bug in the audit

Seeds 30073 and 30886 failed correct runs. A batch reached one seat and a newcomer, was never saved or acknowledged, and was lost with its gateway. The audit took any two
hosts that had delivered it for a quorum. It now asks whether they were one, by the gateway's record of the seats.

Our first version looked at the seats from the batch's sealing on. Seeds 50309 and 94695 at 3f8ae7d showed that this is too early: what must survive is the decision, and a swap can begin between the two.
All 23 planted bugs are still caught.

## What held

- At b997ed1, 100,000 seeds passed.
- A guest that calls the outside has the same trace beside one slow host: 2,000 seeds of `noisy-neighbour-calls`. Under scheduled release the server's answer follows the instant of the call.
  With such a server and second-copy release, 4 of 300 seeds differ. That is the known leak (e) of [timing.md](../docs/timing.md).
- 6,000 seeds of `chaos` and `melee` with ticks of 1 to 20 ms, and random delays, graces and holds, passed. These settings were not kept.

## Left

A host that is named a guest's newcomer, dropped, and named again may hear of the drop late, and delete a replica that the gateway has since admitted. That is a wiped disk with no fault behind it, so it uses up
the one that [is allowed](../docs/guarantees.md#the-faults-that-it-is-built-for) until the seat is rebuilt. We found it by reading, and no seed has shown it. A residency would have to carry the version of its assignment.
