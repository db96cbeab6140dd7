# Rot that nobody read

Script: `unseen-rot-destroys-a-guest`, `rotted-snapshots-lose-a-guest`

Found by: the audit of commit 9f02c04a

## How it showed

One bit rotted in each seat's snapshot file, long apart, and all three went on voting. A drain or a lost host then had the sound, running replicas thrown away,
and 13,882 acknowledged transfers with them. The same rot and a restart lost the guest too.

## The cause

A page that the guest never changes is written once, and was read again only by a restart or a transfer. So rot gathered unseen, and "one damaged disk at a time" became three at once.
A supplier that met it then discarded its *live* replica, the one sound copy that it had. Logs of idle guests and modules were never read again either.

## The mend

A host reads all its files again every 15 s, at 8 MiB/s at most, and past the page cache. [Formats](../../docs/formats.md#corruption) says what each kind is mended from.

- A supplier that meets rot keeps its replica, checks the whole file at full speed, and supplies it once it is mended.
- A page is put back from the running replica, if that still has the checksum in the index. The first idea was to have the replica write a whole new snapshot. But a guest that has lost a seat is paused,
  reaches no checkpoint, and needs the snapshot in order to get a seat again.
- A page that has changed since is in the next snapshot, which the seat asks for by saying that its guest has run. So no message changed, and it works under a gateway of the last release.
- A snapshot with a damaged index is no longer overwritten when it is opened. It stays until another replaces it.

What is left takes three faults within a minute: the same changed page rots on two seats, and the third seat is lost. The guest is then paused until that seat is back. Nothing is discarded.

## The tests

- The simulator's `rot-in-turn` rots or deletes files of every kind on each seat, a minute apart, and then drains a host, loses one, or cuts all power. `rot-meets-a-transfer` rots every page on all three at once.
- `Rot` in `tests/cluster/test_disks.py` does both to real processes.
- `SnapshotFileTest.Scrubbing*` and `WriteAheadLogTest.Scrubbing*`.

## The cost

Up to 8 MiB/s of reads on each host, and a copy in memory of each snapshot's core, up to 1 MiB.
