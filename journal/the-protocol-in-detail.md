# The protocol, in detail

[The manual](../docs/protocol.md) has the invariants and the main paths. This entry keeps the rarer cases, the thresholds, and the reason for each.
`src/protocol/core/limits.h` has the present bounds, and admission has [its own page](../docs/network.md#overload).

## One request

With the default tick of 8 ms, no `delay` and a deadline of 12 ms, and with both real and virtual time counted from the tick of the sealing:

| ms | gateway | each seat |
| --- | --- | --- |
| -8 to 0 | The request arrives. | Has offered the anchor for the next entry. |
| 0 | Seals entry *n*, with anchor 0. Two offers are an equal pair, so the entry carries its own decision. | |
| about 1 to 4 | | Logs it, waits up to 1.5 ms for other gateways' frames, and syncs. Runs the guest to the new horizon, 8, without waiting for the sync, and holds what comes of that until the sync is done. The guest takes the request at 0 by its own clock, whatever the real time. |
| about 1 to 5 | Passes the reply at its second identical copy, and holds it. | Once the entry is synced and run, sends the reply and says that the step from 0 to 8 is complete. With that goes a new offer. |
| 12, plus the guest's place in the tick | Releases the reply, if two seats have completed the step. A client that asked for a 202 gets that now, if two seats have synced. | |

A guest's *place in the tick* is [drawn for each step](../docs/architecture.md#guests-that-share-a-gateway), and is at most 2 ms.

With `--release at-once` the gateway holds nothing. The seats keep the reply until the end of its step, 8, and the gateway releases it when the second identical copy arrives.
A 202 leaves on the gateway's next tick, at 16.

### Proposing

How far a seat is *behind* is how long ago the batch was sealed, or how long its oldest unsynced entry has waited, if that is longer. How far its replica has run does not matter:
a guest could otherwise make its own seats late by computing, and read real time off the median.

A seat that is at most `grace` behind, or 2 s more for a guest on a schedule, proposes the anchor. One that is further behind proposes the anchor plus that lag, rounded up to a grid that is about as coarse
as the lag, and 320 ms at most. So a late median is one of few values. When two proposals differ, the batch waits for the third. While any
seat is down, nothing is decided. There are two ways to propose.

- **In advance.** A seat that has synced the whole log is not behind at all, however long the guest stays idle. Until `grace` after the next entry it is at most `grace` behind,
  whatever happens to its host. So it *offers* the anchor for any batch that is sealed by then, and renews that with each entry that it syncs. With two offers, and no older batch undecided,
  the median is known at the sealing. An offer is not logged: the decision is, in one piece with its batch.
- **For the batch itself.** Otherwise the batch goes out undecided. Each seat logs its proposal with it, syncs, and sends the proposal. The decision
  rides in a later entry, so the guest runs a tick or more later, and may miss its deadline. A seat whose offer did not cover a decided batch also proposes in this way, so that the audit and the live page see it.

With `--grace` under two ticks there are no offers, every batch goes the second way, and the default deadline is 26 ms.
Nor are there offers under `--timing paper` and `--timing none`. Those are *controls*, which exist to be measured against: their proposals follow how far the replica has run, and their outputs leave at once.

### While a seat is down

Nothing is decided, and no replica may pass an undecided batch. That suits a failover: two proposals of the anchor stand, so the guest sees nothing of it. But a longer pause would stop the guest's timers and replies. So:

1. Once a seat has been down for 0.9 s, or for 2 s while a third replica is being built, an entry *parks* the undecided batches. Each later batch is parked by its own entry.
2. A parked batch is saved, and never gets a decision. Replicas keep it in their state, out of the guest's sight, and run on. So snapshots and backups hold it, and the log is cut as usual. The gateway keeps what it has cut until the third seat has no more need of it, and puts it back if the other two lose their snapshots. Those two keep what they cut while anything is parked, and a new gateway fetches it from them while the guest runs, with a rest after each slow answer.
3. When three seats vote, an entry *recalls* all that is parked. That entry is a batch, with an anchor, proposals and a median. The guest gets the parked inputs at that median, in their order. Their keys are judged as of when they were parked.

Each entry says how much is parked, so a new gateway knows. No upgrade begins meanwhile. A batch with the result of a call is never parked, and recalls those that are: the guest stops there, so that its own timeout for that call does not run out. If a newcomer has replayed all that it was meant to and the guest is again over a second ahead, the recall comes early, and the guest stops at its anchor until that replica votes.
The code is in `src/protocol/meters/parking_watch.h`.

### When inputs are sealed

On the first tick after [the kernel received them](../docs/architecture.md#guests-that-share-a-gateway), whatever the hosts have said. On schedule, a reply so takes 10 to 20 ms, and 15 on average.
With `--release at-once` it takes 8 to 17.

One frame on a link carries this for every guest that the gateway and the host share. A guest that
is idle, with no timer due, costs no frames. One that computes or sleeps tells the gateway when it
next needs time, and the gateway seals empty entries to move its horizon. After a batch the gateway does so unasked, until a replica says
that the guest is idle: waiting for that word would start the next step a tick late.

## How a replica comes to count

A first start, a restart, a broken link, a new gateway and a learner all take the same way.

A session ends when its link closes or the host says `Lost`. If all three seats voted, one whose link is reset is fenced again at once. Its host may be dead, so nothing is decided until it answers, and a tick waits for that for half its length. It is down if it refuses the new link or has not answered in 100 ms. Otherwise it is taken for a silent seat until it has caught up, or is 2 s behind. The status shows an admitted replica as `voting` or `slow`, and any other as `catching-up`, `stalled` or `down`.

1. **Fence.** The seat refuses older epochs from now on. It answers with its *log status*: its stored
   checkpoint, the epochs in its log, and whether it is *intact*, that is, has not restarted since it
   last caught up.
2. **Compare.** Two logs that hold an entry of the same index and epoch are the same up to it. The
   seat drops what follows their last common entry. If it is too far behind, it fetches a snapshot from
   another host, checks its hash, and is fenced again.
3. **Follow.** The gateway sends entries from the log that it keeps in memory.
4. **Admit.** Once the replica has run all that the gateway had at step 2, it counts. Its proposals
   start at the last decision, so medians never decrease.

Until a replica has caught up, its host reports ten times a second how many bytes it has fetched for it, and how much
processor time it has given to loading, restoring and running it. The gateway alone judges these reports, in
`CatchUpMonitor`, and calls the replica `catching-up` or `stalled`.

- The replica starts with 600 ms, counted from when some other replica of the guest is ready.
- It earns a second for every 4 MB that it receives, every 250 ms of processor time, and every second of the guest's life that it replays.
  It holds at most a second in hand, plus the processor time that would be lost with it. With no time left, it has stalled.
- Once it has run all that the gateway had at step 2, it earns only by gaining on the guest. If the guest lacks a third voter, holding its ground
  is enough, because the guest will stop for the next input.
- From the fourth learner in a row, each gets twice the time of the last, since the hosts are then probably not at fault. A first start gets twice the time at once.

A broken host can report any work. So the gateway also times for how long one replica alone keeps inputs waiting, by not catching up or by keeping back a proposal (`HoldUpWatch`). Past a limit it is `stalled`, whatever its host says.

- A seat has 0.5 s. Until it has first voted under this gateway it has 0.75 s, or 1.25 s if the guest has long work, or half of what the other two took. It has less if it kept the recovery waiting. It goes on catching up while a learner races it.
- A learner, or a seat of a fresh guest, is given up, so it has longer: 15 s, a second for every 4 MB of snapshot and log, and four times the longest work that two seats have had. That doubles with the rest.
- The first learner has less, if it has no upgrade or long work to repeat: 1.25 s, a second for every 8 MB of snapshot, log and program, and four times that longest work.
- If that learner was a standby that had caught up, it has 3.25 s, a second for every 8 MB of program, and four times that longest work.
- A standby has four times a learner's full time, and is replaced 10 s later.

A paused guest seldom waits that long, since after half a second [a reserve races its learner](../docs/placement.md#four-replicas).

A host relies on no promise on its disk, for the disk may be an old one. After a restart it serves
nothing until etcd has told it its epochs. etcd may be an old one too, so the host compares the two, and does not
serve a replica under an epoch or seats that are older than those on its disk.

## A new gateway

It fences the seats, and needs two that are intact, or else all three, of which two are whole: they
have not lost their disks, or have been filled again since. It
adopts the most advanced log: by the epoch of its last entry, then by length. It then seals an entry
of its own. No seat is admitted without that entry, so nothing counts as saved until two seats have the
whole adopted log. Seats repeat the proposals on their disks, so an undecided batch gets the median that
it would have had.

With [four seats](../docs/placement.md#four-replicas) the rule is the same for each pair that could have saved an entry: one of the two is intact, or both have answered and one is whole. `SeatModel.*` checks it in every state of a small model.

A forced recovery passes over a log whose host says that its snapshot is lost, if no other snapshot reaches it and another seat can go on.

A broken host may deny what it has. So the controller passes on how far the last gateway reported the log as saved, and no shorter log is adopted. A report may be a second old, so the gateway also tells every controller at once of an entry that is saved while a seat lacks it.
Nothing waits for that, and it may not arrive. So the third seat is also waited for, unless its link has failed: until a second after the last gateway was heard, and for 0.4 s at least.

Before a planned move the gateway stops sealing, and reports once all is saved. If every seat voted then, and the new gateway finds just that log, it does not wait. It takes a seat that has yet to be admitted for slow, and not for down,
for 2 s at most. So two equal proposals decide a batch, as they would have under the last gateway.

Each entry says what the guest owes for its slips, so the new gateway goes on with the same [debt](../docs/schedule.md). The change is itself two slips, unless it is [excused](../docs/schedule.md).

### What a host cannot forge

The new gateway has the log from one host, whose memory may be faulty or whose owner may be an intruder. So gateways sign what they seal, with the key in
their `log.key`. That key is in no host, no controller and not in etcd, and neither a rotation nor `tercet rebuild` changes it.

| carries | over | checked by |
| --- | --- | --- |
| Each entry, a MAC | The guest, the whole entry with its index and epoch, and the MAC of the entry before | A new gateway, before it adopts the entry |
| Each entry, a checksum | The whole entry | A host, before it logs the entry, runs it, or answers a fence |
| Each agreed checkpoint, a MAC | The guest, the index, the epoch and the state's hash | The gateway, whenever a seat says which snapshot it has |

A gateway adopts a log only if it is an unbroken chain, which reaches from the first entry or an agreed snapshot to the end that the seat claimed. A seat that gives anything else is
counted as diverged. The recovery goes on without that seat as soon as the other two are enough, and does the same if a seat takes over half a second to begin giving its log.
Only one seat is passed over at a time. If the next is no better, the first is tried again, with more patience.
If just one seat's log has been refused, that seat counts as an empty disk, so the other two are enough even if they have restarted. A seat that is only slow never does.

A host that finds an entry damaged drops it and all after it, and reports that it has diverged. It then counts as a damaged disk until it has been filled again.
The index at which its log starts is checked against the first entry's own, and put right.
[SECURITY.md](../SECURITY.md) says what a liar can still do.

## Clocks

Any machine's calendar may be wrong, so a guest has three times, and each trusts calendars no more than it must. The last two are offsets from
the first. An entry can carry a new setting of them, which holds from its anchor. `src/protocol/sequencer/timekeeper.h` has the rules.

| time | is used for | a calendar can |
| --- | --- | --- |
| virtual time | deliveries, timers, `CLOCK_MONOTONIC` | move it forward, over an outage that no monotonic clock measured |
| measured time | the age of idempotency keys | never move it |
| the guest's calendar | `CLOCK_REALTIME`, and judging the stamp of a UUIDv7 | correct it in either direction, by a vote |

**The vote.** Each frame from a host says what its calendar shows, in a form that no delay changes. At each entry the gateway takes one vote from each machine that
has a seat or the gateway itself, going by the nodes' `--machine` labels. If more than half of those machines find the guest's calendar over a second early, or over a second late, the entry corrects it.
A tie changes nothing, and a silent machine votes for no change. The calendar starts from the controller's, so a wrong controller is outvoted before the guest's first input.
Votes rest on monotonic clocks, so those from before a long sleep may be wrong. For 5 s after the gateway's own calendar has parted from the voted one, it answers 503 to [a UUIDv7 that only its own finds fresh](bugs/a-key-after-a-drifting-sleep.md).

**A new epoch.** Within an epoch, virtual time follows the gateway's monotonic clock. A seat carries it on by its own monotonic clock, and tells the next gateway in its log status.
Virtual time resumes at the lower median of those readings, or at the voted calendar's time if that is within a second of it. A lone reading that is over a second ahead of the calendars is not believed. If every seat has restarted there is no
reading, and it resumes at the voted calendar's time. It never resumes before the horizon. Whatever it gains beyond the readings is left out of measured time.

## Outbound calls

A call is an output, and its result is an input. The gateway sends a voted call once in its epoch, at its deadline like any output, and seals the result. A replica keeps each call until the guest has taken the result, and offers it to each new gateway.

An earlier epoch may have sent any call that was made before the end of the adopted log. Each epoch keeps a `CallRecord` of the calls that it has sent, and of their results until those are saved. That outlives the epoch by five minutes.
The new gateway asks the former ones for their records first, and [sends such a call](../docs/guest-interface.md) only if none has, or a repeat is safe.

Each entry lists the spans of its own time in which outputs were *held*. Within those, a replica [stops the monotonic clock](../docs/guest-interface.md) of a guest that has a call open. The ends of a span follow from counted slips or a gateway's failure, and where entries cut it does not show.

A call whose result is in the log must not be sent again. A replica that replays its log makes old calls again, so at its admission a seat
drops the calls that it has queued, and offers only those whose results its replica has not been given. The gateway reads the log that it
adopts for the rest: results that are logged, but not yet delivered. The code is `src/gateway/core/outbound_calls.h`.

## Replacing a seat

1. The gateway reports a seat as slow (150 ms behind the second-fastest, and by more than a quarter of the time that the work took that one) or down (its host refuses a link, or
   it is 2 s behind). The controller adds a learner in etcd.
2. The learner is admitted as above, but does not propose. If the guest has [a standby](../docs/placement.md#four-replicas), that is the learner.
3. The gateway now requires two of the old seats *and* two of the new, for everything. When the new
   majority has the whole log as it stood, and both have [notice of the swap](../docs/backups.md#rebuilding-without-etcd) on disk, the gateway asks for it.
   For a seat that is only slow, it first [gives the stall time to pass](../docs/placement.md).
4. The controller records it, provided that the assignment has not changed since.

A [fourth seat](../docs/placement.md#four-replicas) comes and goes by the same steps, with no leaver or no learner, and so does a change of its zone mates.

A gateway that dies at any point leaves a log that whichever seats etcd names can recover.
Sealing and deciding go on throughout, so the guest sees nothing of it. The leaver may hear of the swap
first, and drop its replica: the gateway takes it for slow, not down.

## Checkpoints and divergence

Two to four seconds after any activity, the gateway marks an entry as a checkpoint. Each replica
hashes its state at that anchor. The hash covers every delivery, instruction count and output so far. It is 128 bits of a tree of SHA-256 over the core and the pages, so no supplier can give another state under it.
When two agree, the gateway writes the hash into the log. A replica with any other hash is wrong: it
starts over from its own last snapshot, and if it goes wrong again, from another host's, and on a new translation of its module.

While over 12 MiB are parked, a checkpoint follows activity only after 15 to 30 s, since each hashes all of that.

Most checkpoints of a quiet guest only compare hashes. At the others, a replica that has the agreed hash
also stores the pages that changed as a snapshot, and cuts its log. The gateway asks for a snapshot in these cases:

| since the last snapshot | reason |
| --- | --- |
| The log has grown by 256 KiB, and by the size that the snapshot would have. | Hosts and the gateway hold that log in memory. |
| The log has grown by 6 to 12 MiB, or by up to 24 MiB if the snapshot is large. This brings the checkpoint forward. | A new replica must be sent that log within the 2 s pause. |
| The guest has run 200 million instructions, which take a core a quarter of a second at worst. This brings the checkpoint forward, but no nearer to the last snapshot than 0.5 s, or than 1 s for each 16 MiB of its size. | A new replica must repeat them. |
| An [upgrade](../docs/upgrades.md) has ended. This brings the checkpoint forward. During one, the first and the third reason do not count. | A new replica would have to repeat it. |
| 15 to 30 s have passed. | An idle guest should hold no log. |

No checkpoint is ordered until two seats have passed the last. A snapshot waits up to 2 s for two seats to store the last, unless much log, an upgrade or a backup calls for it.

The guest does not wait for either. Its changed pages are *frozen* at the anchor, and read in the background. If the guest
writes to a frozen page, a copy of that page is set aside first, at no cost on the guest's clock. A large snapshot goes to the disk as it is
read, but counts for nothing until its hash is agreed.

Pages that the guest does not write, and an idle guest's stack and globals, are reread every four seconds, so a flipped bit is found even in
an idle guest. The fingerprints of old idempotency keys are reread every 64. An output copy that is outvoted convicts its replica at once.

## Back-pressure

[A budget](../docs/network.md#overload) keeps an overload away from these bounds. They go by the second-fastest replica, never by the slowest. A guest is *congested*, and its gateway refuses new inputs with 503, for these causes:

| cause | refusals begin and end |
| --- | --- |
| The guest has left an input untaken for 2 s, or 16 MiB of them. | On the schedule, like an output. Every replica samples this at the same virtual times, every 100 ms, so it is no slip. |
| The second-fastest replica is 1 s behind, and the guest's outputs are already slipping. The guest is also given no more time. | On a tick, after a whole number of periods of 320 ms. It is a slip. |
| 96 MiB of log waits for a checkpoint, or as much is parked. | The same. |

The result of a call cannot be refused, so it waits at the gateway for as long as requests are refused. There is one exception. A guest that waits for a result sets requests aside, which may
make a backlog that only this result can end. So a backlog holds results back only if over 16 MiB of it has not even been set aside. That is part of the same sample.

With `--release at-once` there is no ladder, and refusals follow these causes from moment to moment.

A laggard is sent at most 8 MiB more than it has run, and is down, even within the 2 s, once it
needs log that the gateway has dropped: that is kept for it up to 48 MiB, or up to the size of the snapshot, but 256 MiB at most. What is cut while a seat is down is kept apart, by the gateway and by the other seats, up to 192 MiB of batches and 12 MiB of other entries, in case no snapshot is left. Beyond that the recovery must be forced, and the gateway seals its undelivered requests again. A replica waits while
several snapshots, larger together than its memory limit, wait for its disk. Of snapshots that wait for an agreement a host holds three, and folds any other into the next.
The gateway puts at most one checkpoint behind a batch that is undecided, since each would hold all the inputs that wait. The bounds are in
`src/protocol/core/limits.h`.
