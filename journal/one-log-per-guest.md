# One kind of entry, and replicas that run only what they have synced

## The problem

The starting design has four things that a seat must make durable, each with its own rule: batches,
decisions, horizons, and two epoch numbers. A decision must be synced before an output that depends on
it. A horizon may be used only once two seats have synced it. The log's epoch rises only once the whole
adopted log is synced. Four rules are four places to be wrong.

## Options

These were weighed on paper, before any code. The simulator then checked the one that was built.

1. **As designed.** A horizon costs a further round trip before it can be used: down, synced, up, and down
   again with the news. A guest that computes past one tick would miss its output's tick.
2. **One entry per tick, which holds everything.** An entry's anchor is also a horizon, since the next
   anchor is at least a tick later. Decisions ride in later entries. Logs are matched as in Raft, by index and
   epoch, and a new gateway seals one entry after the log that it adopts. The "log's epoch" is then the epoch
   of the last entry, and rises at the right moment by itself.
3. **Let a guest run past its horizon until it next asks for input.** It cannot tell the difference, and a
   spinner would need no frames. But the log would no longer say how far a replica has run, and a
   replay would have no end. Dropped.

## The choice

Option 2, with one rule in place of four: *a replica is given only entries that its own host has synced*.
Two copies of an output then prove that two seats have every decision and horizon behind it.

A replica may thus run on an entry that only it has. If a new gateway adopts a log without that entry,
the replica starts over from its checkpoint. Nothing that it made can have left, for there was no second
copy. The starting design needs this path too, though it does not say so: it lets a replica run on a decision
that only it has synced. To keep the path rare, a new gateway waits 20 ms for the third seat.

Hosts store no promise at all. The design already has a restarted host reread its epochs from etcd, because its
disk may be old. Given that, a promise on disk adds a sync to every failover and protects nothing.

## What it costs

The replica starts after the sync, not beside it. One sync fits in the slack before the output's tick.
