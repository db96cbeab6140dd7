# Rot under a paused guest was never mended

Script: `paused-guests-rot-is-never-mended`

Found by: a tester of the disks' fixes

## How it showed

A seat was lost with no host free. A bit then rotted in each of the other two snapshots, 70 s apart, in a page that the guest had changed since. When new hosts came, neither seat could supply them, and the guest stayed paused.

## The cause

[Such a page](rot-that-nobody-read.md) was mended only by the next snapshot. A paused guest reaches no checkpoint until it has a third seat, and that seat needs a snapshot. A guest with no gateway gets no checkpoint either.

## The mend

When a replica has run and no snapshot has followed for 38 s, its host compares the snapshot with the replica, page by page, and keeps in memory the file's version of each page that differs. From then on any page can be put back.

Rot that comes before those copies are made lasts until the pause ends, and is the one damaged seat that the guest can bear. To mend that too, the two replicas would have to take a snapshot where they stand, at an entry that is no checkpoint. That was not built.
`sim.open-bug.rot-as-a-pause-begins` shows it, in 5 seeds of 10, and is expected to fail.

## The test

The simulator's `rot-in-a-pause`. `rot-meets-a-transfer` now also runs with a standby, which takes a seat with no transfer, and demands that all three files are sound a minute later.

## The cost

A guest that falls idle has its pages compared once. A paused one holds a second copy of those that it has changed, for which placement already keeps room.
