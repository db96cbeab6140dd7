# Snapshots that do not hold up the guest

## The problem

Guests that change all of their 64 MiB had a p99 of 90 to 130 ms (`benchmarks/cluster/run large-state`). And every active guest stored a snapshot
every 2 to 4 s, however little it had done. On `everyday` the threads that write snapshots took 6 us a request, and hashing about 2.

All figures are from a machine that six other jobs kept at a load of 30 to 60, so they steer and no more.

## Three stalls, where we expected one

| after | p99 on the disk, ms | in memory, ms |
| --- | --- | --- |
| nothing | 90, 102 | 68 |
| copy on write, and snapshots by volume | 92 | 58 |
| freeing a replaced file off the loop, in slices | 31.5, 19.7 | 28 |

We took the stall for the hashing and copying at the mark, and mending that alone gave nothing. Two more lay behind it, and both came from replacing the
snapshot's file, which such a guest did at every second snapshot.

- The host's loop held the last reader of the old file. Dropping it closed the file, and the loop waited while the kernel freed 128 MiB.
- This disk is told of freed blocks, and serves nothing else meanwhile.

A scratch program synced 16 KiB every 2 ms beside three threads with a file of 64 MiB each. Its longest sync, in three rounds:

| beside | ms |
| --- | --- |
| nothing | 6, 7, 10 |
| appending, 128 KiB at a time | 5, 6, 10 |
| overwriting | 8, 6, 11 |
| deleting | **30, 28, 28** |
| truncating 1 MiB at a time, then deleting | 6, 6, 13 |

So writing is harmless and deleting is not. A file of slots that are reused in place would never delete, and would also spare the copying at a rewrite. It
needs a new format, and readers that pin slots. Truncating in slices is six lines and removed the stall, so we did not build it.

## Copy on write

| option | why not |
| --- | --- |
| `fork()` | A host has many guests and many threads. |
| Write protection | A signal for each page, and it splits mappings. |
| Copying ahead of the mark, as live migration does | It needs notice of each mark in the log, and hashes busy pages many times. |
| **A check in the interpreter's store** | Chosen. |

A store used to set a byte for its page. It now tests that byte, and takes a slow path once for each page and checkpoint. If the page is frozen, that path
hashes and copies it. Each page is read exactly once, by the guest's write or in the background. The hash comes some slices after its mark, which the protocol already allowed.

A guest that writes to every page within one step still waits for all of them. No option above avoids that.

The copies go to the file as they are made, at the disk's pace, and the seal follows the agreement. The pace is given up after a second, because the hash must
come in time to show a divergence. The large guests' nodes took at most 1,311 MiB, against 1,682 before, with the same mean.

## By volume

Hashes must still come every 4 s, for the promise about divergence. Snapshots need not, so an entry now says which it is. The gateway decides, and not each host, because
only it knows whether a snapshot's own hash was agreed. An agreement on a later hash does not vouch for an earlier copy: the guest may have overwritten a flipped bit in between.

What limits the gain is memory. Four processes hold the log since the last snapshot. On paper, for `everyday`:

| a snapshot after | snapshots a second | more memory |
| --- | --- | --- |
| each checkpoint | 50 | |
| **256 KiB of log** | 28 | 34 MB |
| 512 KiB | 18 | 94 MB |
| 30 s | 5 | 700 MB |

Busy guests gain nothing. Their snapshots are mostly new idempotency keys, each of which must be written once whatever the interval. That is 3 to 4% of their hosts' CPU.

## Rereading idle memory stays

A flipped bit can wait 4 s for the scrubber, be written beside just before it comes, and wait 4 s more for a checkpoint. That leaves no room in the promised 10 s.
Checking each page at its first write would let the scrubber take 8 s, but would hash every written page twice, and by our estimate cost what it saved. All hashing of pages was under 1% of
the hosts' CPU on `everyday`.
