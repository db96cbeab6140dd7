# What stalls the log

With [offers](proposing-in-advance.md), the busy load had a median under 10 ms, but its p99 wandered between 15 and 30. We logged every sync over 4 ms, every snapshot and
every discarded segment, with its time. One run of 11 s each, 30 hosts on one disk:

| | syncs over 4 ms, of 65,000 | a snapshot is stored in |
| --- | --- | --- |
| before | 3,937 | 8 ms |
| snapshots written 128 KiB at a time, and fewer deletions | 772, and 318 in a second run | 15 ms |

The slow syncs came in bunches, on all hosts at once, beside one of two things.

**A snapshot.** Its 3 MB went to the disk in one piece at its sync, and every log waited behind it. A guest's three replicas store at the same moment, so this is not hidden
by the third copy even when they have a disk each. A snapshot now pushes out each slice and waits for it, and the log's writes get in between.

**A deleted segment.** The log kept as many spares as it had segments in use. But it frees segments just when it has fewest in use, so it deleted files and then zeroed new ones.
Deleting 8 MiB took up to 25 ms on a disk that is told of freed blocks. We tried three spares for each in use, and still saw it. A log that fills its segments now keeps twelve, and a quiet one two.
Discarding also ran inside the commit, before its outputs could be computed. It now follows it.

## What is left

Taking a snapshot of a busy guest takes its replicas 2 ms, in the same tick.

On the AMD machines this moved the p99 by nothing that we could see. They give freed memory back to their hypervisor within seconds, and touching it again costs 12 us a page:
a gigabyte took 3.3 s to fill, 0.6 s straight after it was freed, and 3.2 s five seconds later. While a guest's key table is still growing, page faults and fresh page cache
are about 7 of the 50 us that a request costs its hosts there.
