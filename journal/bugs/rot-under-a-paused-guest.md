# Rot under a paused guest was never mended

Script: `paused-guests-rot-is-never-mended`

Found by: a tester of the disks' fixes

## How it showed

A seat was lost with no host free. A bit then rotted in each of the other two snapshots, 70 s apart, in a page that the guest had changed since. When new hosts came, neither seat could supply them, and the guest stayed paused.

## The cause

[Such a page](rot-that-nobody-read.md) was mended only by the next snapshot. A paused guest reaches no checkpoint until it has a third seat, and that seat needs a snapshot. A guest with no gateway gets no checkpoint either.

## The mend

When a replica has run and no snapshot has followed for 38 s, its host compares the snapshot with the replica, page by page, and keeps in memory the file's version of each page that differs. From then on any page can be put back.

That left rot that came before those copies were made, and the pages of a replica that is kept, which does not run. But the other seats have stored the same checkpoint.
So a host that ends a round of scrubbing with damaged pages asks them for those, by number and checksum (`host/core/page_exchange.h`). No gateway takes part: one has told each seat beforehand where the others are, and that is in its log.
A host gives pages only to a seat of its own replica config.

| other ways | why not |
| --- | --- |
| Keep each page's old content from its first write on | Every busy guest would hold up to twice its memory, and a kept replica has none. |
| A snapshot where the replicas stand | It needs a gateway to sign it. |
| A second copy on the disk | When etcd is lost every replica is kept, and a host whose disk is full exits. |

The copies in memory remain, for a guest with one seat or of an older format. A page stays damaged if no other seat that can be reached has it, as when all gateways fail just as some seats have stored a newer snapshot.

At first a page from another seat was taken on its checksum, [which a broken seat could forge](a-forged-page-hid-rot.md).

## The tests

The simulator's `rot-in-a-pause`, `rot-as-a-pause-begins` and `rot-while-kept`, and `Rot.test_with_no_gateway_*` in `tests/cluster/test_disks.py`. `test_broken_host.py` asks for pages as a stranger.

In half of its seeds `rot-in-a-pause` had not paused its guest, since the two seats decided its requests before the gateway missed the third. It now waits for the pause, and demands that both files are mended.
With `--large`, `rot-meets-a-transfer` had a standby take the seat with no transfer, and excused the disks. It now has a new standby built from the rotted files, and excuses nothing. `rot-meets-a-standby` is the former case, with the disks checked a minute later.

## The cost

A guest that falls idle has its pages compared once. A paused one holds a second copy of those that it has changed, for which placement already keeps room. Format 3 has one more message and one more record of the log.
