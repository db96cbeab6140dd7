# Two versions of a page with one checksum hid rot

Script: none. The unit tests below play the guest.

Found by: reading the mend of [a forged page](a-forged-page-hid-rot.md)

## How it showed

A snapshot's page rotted. The guest had changed that page since, to a version with the same checksum. The host wrote that version into the old snapshot, and took the file for sound. The next restore refused it by its hash.
Two seats with a later checkpoint could give that version too. And damage that itself kept the checksum was never seen.

## The cause

The index's checksum is XXH3 with no secret. A guest, or a client that chooses what it stores, needs no search for a collision.

## The mend

The checksum on the disk stays, since seats compare it and the last release must read it. Each page gets a second one in the host's memory, under a secret that the process draws for itself. No guest and no other seat knows that. A page is sound only if it has both.

A page gets its second checksum when it is written. After a restart, all get theirs when the whole file is found to have its agreed hash: in the restore, or in the first round of scrubbing if the replica is only kept. Until then:

- Two seats that give the same page are not enough. The whole file must have its hash with it.
- If all the checksums hold and the hash does not, every page is asked for from the other seats, and the hash decides.

A checkpoint from before format 3 has a hash that proves nothing. Its pages get their second checksums as they are found.

SHA-256 in the index was weighed. Cut to the 64 bits that there is room for, it collides after 2^32 tries, and more bits would be a new layout.

## The tests

`TwoVersionsCollide.*` in `unit.storage`, and `PageExchange.ALaterVersion*` and `PageExchange.RotThatKeepsTheChecksum*` in `unit.host`.

## The cost

8 bytes of memory for each slot, and one more XXH3 for each page that is written, restored or scrubbed. A kept replica's snapshot is hashed once after a restart. No byte on a disk or a link has changed.
