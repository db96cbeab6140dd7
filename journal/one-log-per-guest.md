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

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### Beside Raft, with three seats

| Raft | Tercet | where the likeness ends |
| --- | --- | --- |
| leader | sequencer, on the guest's gateway | It has no disk and no replica, and is not one of the three. "Leader" here means the leading controller. |
| election | the controller's assignment | Seats elect nobody. The controller names the gateway in etcd. |
| term | epoch | etcd hands it out, not a vote. A restarted host asks etcd for it, and does not trust its disk alone. |
| the vote's check that a candidate's log is up to date | recovery | A new sequencer starts empty. It fences a quorum and adopts the most advanced log, as in Viewstamped Replication. |
| a new leader's empty entry | an epoch's first entry | It has the same purpose: nothing adopted counts as saved until that entry is. |
| follower | follower | It also proposes delivery times, and sends its replica's outputs. |
| voter | an admitted seat | A seat that has restarted does not count until it has caught up again. |
| learner | learner | There is at most one, and it always replaces a named seat. |
| proposal | input | A proposal here is a time, never a command. |
| `AppendEntries` | `Follow`, then `Append` | Logs are compared once in each session, not with each message. There are no heartbeats for an idle guest. |
| the reply to `AppendEntries` | `Progress` | It is not one for one: a follower sends it whenever it has news. What etcd's raft calls `Progress` is `Replicator` here. |
| `nextIndex`, `matchIndex` | `Replicator`'s sent and synced indexes | Nothing is probed backwards. The follower lists its log's epochs, and the sequencer finds where the logs meet. |
| quorum | quorum | Two seats save an input and pass an output. But a delivery time is decided only while all three vote, so losing one pauses the guest until it is back or replaced. |
| commit index | commit index | Only the sequencer knows it, and it serves to tell clients that an input is saved. |
| applying committed entries | running to the horizon | A replica runs what its own host has logged, without waiting for a commit. Two copies of an output prove that its entries are saved. A replica that ran an entry which is later dropped starts over from its snapshot. |
| state machine | replica | It is not trusted to be right: its outputs are voted on, and its hashes are compared. |
| client session | idempotency key | The client names each request, and every replica remembers the reply. A *session* here is between a sequencer and a follower. |
| read index, leases | none | A read is an input like any other, and goes through the log. |
| joint consensus | joint quorum | Membership is in etcd, not in the log. The sequencer needs both the old and the new quorum from before it asks for a swap until it hears the outcome. |
| write-ahead log | write-ahead log | All the guests of a host share one, and one sync. |
| snapshot, `InstallSnapshot` | snapshot, `Rebuild` | All replicas take it at the same entry. It comes from another host, since the sequencer has none. |
