# Outputs stop while a replica is down and an input waits

Script: `outputs-stop-with-a-replica-down`

Found by: the audit of commit 9f02c04a

**How it shows.** A guest has taken a request that needs two seconds of its clock. One of its hosts dies, with no spare, and a second request comes. The first gets 504.

**The cause.** The second request is sealed with an anchor, and may yet be delivered there. So no replica runs past that anchor until a third seat has proposed.

**It is not mended.** No code was written, but these ways were thought through.

| way | why not |
| --- | --- |
| Let two seats time the input. | That is the one thing that must never happen. |
| Leave the input unsealed while the guest has work. | It would not be saved, which is promised too. |
| Give each batch that is sealed while a seat is down its anchor later. | Every ordinary failover would then cost two more slips, and its learner would have to chase a guest that no longer stops. |
| Once a pause has lasted, and no third replica is being built, log an entry that lifts the undecided batches. A later entry recalls them, and is timed by three seats. | This should work, and is the way to try. |

The last needs a new format, and a change to the cursor, the proposer, the decider, the frontier and the audit. Its hard part is the snapshot. One cuts the log, so none may pass a lifted batch, unless the replica's state comes to hold such batches.
Without snapshots the log and a newcomer's replay grow for as long as the pause lasts.

**Test.** `test_a_timer_fires_while_a_replica_is_down_although_an_input_waits`, which is expected to fail.
