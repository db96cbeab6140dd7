# Going back: savepoints for crashes and upgrades

**The problem.** At 1633007 one trap halted a guest for good, and the only way to change its code was `stop`, which deleted its ledger. Both cures need the same thing: to take a guest
back to an earlier state, on all three replicas alike, and also on one that was built from a snapshot a moment ago and so never had that state.

## Where the earlier state comes from

| option | why not, or what it costs |
| --- | --- |
| Restore the last snapshot and replay the log | Up to 400 million instructions and a read of the disk for each bad request, which no fixed pause covers. And a snapshot can fall between a request and its crash. Whether the guest survives would then depend on the checkpoints, which follow the hosts' pace. |
| Copy each page at its first write in each request | No replay is needed. But a payment writes about five pages, so each would pay five copies and five slow stores, against 2.5 µs for the whole payment. Not built. |
| A savepoint outside the replicated state, turned into a canonical one at each checkpoint | Snapshots stay as small as they were. It needs a replay in the middle of a checkpoint, and a second path that few runs take. Not built. |
| **A savepoint and a journal inside the replicated state** | Chosen. The copies are pages like any others, so hashing, snapshots and transfers needed no change. |

Only the process goes back, not the engine round it. The guest has emitted nothing since it took the request, so keys, open requests and calls are already right. The journal holds just what reached the
process: each event, the result of each reply or call, and the clock after each.

What it costs, by `replica_benchmark` with and without savepoints, both running at once on a busy machine:

| a payment, in µs of CPU | without | with |
| --- | --- | --- |
| warm, 10 to a batch | 2.56 | 2.65 |
| cold, 40 to a batch | 4.3 | 4.9 |
| cold, wide bodies, small batches | 10.5 | 12.1 |
| cold, alone | 40.1 | 41.2 |

Much of that was the encoding of the cache model for each savepoint, a byte at a time. Lists of numbers are now encoded in one piece.

The pause was first 5 ms for every guest. Under `tercet run` a crash took 0.5 ms of CPU with no files, 2.1 ms with a file of 120 MiB, and 22 ms with 30,000 files, nearly all of it in mounting
them twice. So the pause now grows with the quota and the number of files, both of which the guest knows already.

A hostile guest can also make its process large to save. With 2 MB of stack a crash took 5.3 ms of CPU in a pause of 5, and with a changed table of 130,000 entries too, 7.4 ms.
Each byte beyond 32 KiB is now charged, at each savepoint and at each crash. Those two guests' crashes then come 21 ms apart.

## An upgrade is the same mechanism

Saving, clearing the memory and starting all run under one savepoint. Two memories side by side would spare the copy of the old one. But the files need undoing anyway, and the same memory keeps its page ids:
a ledger that comes back to the same addresses changes no page of the next snapshot.

The order is a field of an entry, and not an input. A guest that loops for ever takes no input, and `--force` is for just that guest.

Undoing takes no virtual time, and is charged afterwards. Otherwise a snapshot could hold half a file system, which cannot be mounted.
Kept pages are charged only where the guest has stopped by itself. Charging after each slice would have put the host's slicing on the guest's clock.

At first the old program saved under its old limits. A ledger that had outgrown `--data-mib` could then never be upgraded, not even to raise that, except by `--force`, which loses it.
The old program now saves with the larger of each limit, which placement was counting anyway.

A guest must ask to be told. Programs that were built with the old SDKs take any event that is not a request for a call's result, or the other way round. For the same reason Rust's `Event` has no new variant.

## What failed

The first run of 20 upgrades of 64 MiB among kills collapsed, with 70,000 requests unanswered, on a machine with a load of 67. The cause was not isolated. Without kills each upgrade paused for 0.4 s, and
each host's folder had 162 MiB. Three things made a replacement dear, and all three were changed at once:

- A snapshot could fall inside an upgrade, and hold the old memory, the file and the new memory. Now those that go by volume wait, and one follows each upgrade at once.
- The deleted file's blocks stayed in every later snapshot. They are now discarded when an upgrade stands.
- Pages that had become zeros were stored and sent like any others.

After that a host's folder had 97 MiB, and the same run had a longest stall of 1.1 s, at a load of 36.

The first 16,000 seeds found two faults. Clearing skipped pages of zeros, so a flipped bit in one cost the guest exactly 6 µs: two replicas with different flipped bits agreed on a wrong clock, and outvoted the third.
Every page now costs the same. And a caller was told that its guest had been stopped while the stop was still on its way into etcd, which then took the order and lost the stop.

Of nine bugs planted for the simulator, it missed one: a restored replica that took its settings from etcd. Its guest read the environment only when it started. Now it does so for most kinds of request.
