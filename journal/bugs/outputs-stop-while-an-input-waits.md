# Outputs stopped while a replica was down and an input waited

Script: `outputs-stop-with-a-replica-down`

Found by: the audit of commit 9f02c04a

**How it showed.** A guest had taken a request that needed two seconds of its clock. One of its hosts died, with no spare, and a second request came. The first got 504.

**The cause.** The second request was sealed with an anchor, and might yet be delivered there. So no replica ran past that anchor until a third seat had proposed.

**The mend.** Such batches are now [parked](../../docs/protocol.md#while-a-seat-is-down). They are saved, and have no time. Replicas keep them in their state, out of the guest's sight, and run on.
When three seats can propose, one entry recalls them all, and its median is their time. Because they are in the state, snapshots still cut the log, and a newcomer has little to replay however long the pause was.

| another way | why not |
| --- | --- |
| Let two seats time the input. | That is the one thing that must never happen. |
| Leave the input unsealed while the guest has work. | It would not be saved, which is promised too. |
| Park as soon as a seat is down. | Today a guest sees nothing of a failover, for its batches keep their anchors. One host could then move a delivery, by going away for a moment. |
| Keep parked batches in the log alone. | No snapshot could pass them, so the log and a newcomer's replay would grow with the pause. |

**The bound on the leak is the same.** To the guest and its clients, parking is a late median with a long end, and those slips were counted already. They take the place of the congestion and the long end that a long pause cost before.
The ticks of the parking and of the recall do not show.

**Tests.** `Parking*`, `ApplyCursor.Parks*`, `cluster.seat_down`, and the simulator's `outputs-go-on` and `same-slips-with-a-seat-down`.

**The cost.**

- It needs format 3, in which each entry has two more fields.
- Outputs behind a waiting input still wait until the seat has been down for 0.9 s, or for 2 s if a third replica is being built. That is a late step, as in any failover.
- [The result of a call is not parked](a-parked-result-timed-out.md), so a guest still stops at the first that comes.
- Each snapshot writes all that is parked, up to 96 MiB. Beyond 12 MiB, hashes are compared every 15 to 30 s and not every 2 to 4, until the pause ends.
- A guest that computes without rest can outrun a slow newcomer. It is then stopped for that replica, as it was before.
