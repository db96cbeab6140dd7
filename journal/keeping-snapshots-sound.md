# Keeping a host's snapshots sound

These are the rules behind [the manual's promise on rot](../docs/formats.md#corruption), each with its reason.

## Writing and fetching

A snapshot gets its root only if the checksums in its index add up to what the replica found when it hashed the pages. So a bit that flips on the way to the disk costs a rebuild from the last snapshot, and is never stored.

A snapshot that cannot be restored, for damage or for a lack of memory, stays on the disk. The seat asks for another host's, and meanwhile tries its own again, at least every 9 s.

A host gives up a supplier that repeats a page, or sends more than the guest's limits allow. If there is another, it also gives up one that sends under 4 MB/s.
Long before that it asks the next as well, and takes the first sound snapshot: when one has sent a quarter more than the seats said that theirs have, and 4 MiB,
or when the guest waits and one has fallen 0.2 s behind both 66 MB/s and half of the receiver's budget.

The slots of a snapshot that is being sent to another host are left alone until that is over. So a file is as large as the most that its state, one snapshot's changes and such readers have ever needed together.

A deleted file is freed half a MiB at a time, with rests between, since a disk that is told of many freed blocks at once holds up the log.

## Mending

| what is damaged | is mended from |
| --- | --- |
| A snapshot's root, its index, or a core of up to 1 MiB | The copy in the host's memory |
| A page of the state, or of a larger core | The running replica, or another seat's snapshot, whichever has it. That needs no gateway, and works for a replica that is kept without being served. The seat also asks for a new snapshot, which comes within 30 s. If none has come for 38 s, because the guest is paused or has no gateway, the host keeps a copy in memory of each page that the replica has changed |
| A snapshot's whole file, deleted, moved or replaced | The file that the host still has open |
| A segment of the log | The followers' logs in memory. All that is needed is written to a new segment, and the older ones are discarded |
| A module | another host that has it |

A host that meets damage while it supplies a snapshot checks that whole file at once. It keeps its replica, and supplies nobody until the file is sound.
A page can be mended only while something still has it: the replica, those copies, or a seat that can be reached and has stored the same checkpoint or the same page. A module needs [a host with a sound copy](../docs/placement.md#where-modules-are-kept).
A checksum can be forged, so a page from another seat is written only if both other seats give the same, or if the whole snapshot then has its agreed hash.
A guest can make two pages with one checksum too. So the host has a second checksum of each page in memory, under a secret of its own. After a restart it takes those when the whole snapshot is found to have its agreed hash. Until then, two seats are not enough without that hash.
