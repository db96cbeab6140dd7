# An old etcd

[The deed](an-empty-etcd-must-not-empty-the-disks.md) stopped an empty etcd from emptying the disks, and its error message
said "restore etcd". An operator who did that from last night's copy had the right deeds, and every host deleted the guests that were
deployed since. We had turned tombstones down, because "a host may be away for ever".

## Deleting on the word

That objection was wrong. A host that is away is given no new replicas, so it has at most as many tombstones as slots. A tombstone takes the
residency's own key, so a later seat replaces it. The host deletes it, conditionally, once the snapshot is gone and an erasure is synced in the log.
Only a forgotten host's tombstones need a sweep.

Keeping was the larger part. A replica's log shares segments with its neighbours', and would have gone with them within a minute.
A kept log stays in memory, and is written again like a quiet guest's.

## Telling that etcd is old

Not deleting is not enough. An old etcd names former seats, and two of those that missed their tombstones hold a whole, stale ledger. It also hands out
epochs again, and the protocol takes two entries of one epoch and index for the same.

| option | verdict |
| --- | --- |
| Compare revisions, or versions | The old etcd catches up by running: each restart of a gateway raises every version. |
| A counter beside the deed, which the host raises in etcd | It puts a write to etcd on the way of every failover, or else leaves a window. |
| The history of leaders' terms, like PostgreSQL's timelines | Exact, but it condemns every guest after a mere restart since the copy, and the history must be bounded. |
| **Count the swaps of seats, and draw a nonce with each epoch** | Chosen. |

These were weighed on paper, and only the last was built. A swap needs the seats' help, so an etcd whose guest is refused cannot catch up.
Two of the former seats took part in the first swap after the copy, and every recovery needs one of them. Each has since either deleted its replica, and
is not whole, or has the later count on its disk, and refuses. An epoch that is merely used up is harmless: the hosts report theirs, and the leader takes a higher one.

Guest ids leap by a random 32 bits with each leader's first deployment. Wholly random ids would have lost their order.

## Under running nodes

Every node holds things that it learnt from the lost revisions: terms, epochs, what it has been sent. Instead of teaching each part to go back, a
node that sees etcd contradict itself runs its own command line again. That leaves one case to get right.

At first only the mirror looked for a contradiction. 4 of the simulator's first 300 seeds then ended with running hosts that the controller called silent for good.
The restored etcd held the record of each one's *earlier* process, and a node never takes its record back from what it thinks is a successor.
Records now say when their process started. That rule then misfired in 1 seed of 20,000 with no restore at all: a dead controller's bid to lead writes
its record too, and can land late. A controller now just takes its record back. And in 1 seed of 1,500 the restored etcd stood at the very revision of a key
that it lacked, so the mirror neither dropped the key nor objected.

## What remains

The hosts know only what they heard from etcd. [guarantees.md](../docs/guarantees.md#9-an-old-copy-of-etcd-deletes-nothing) lists what that misses.
An old *disk* can now bring back a replica whose tombstone is gone, and it stays until an operator discards it.
The disks hold each guest's settings, seats and epoch, but not its module.
