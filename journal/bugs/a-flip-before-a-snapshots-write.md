# A bit that flipped before a snapshot was written

Script: none. Found by: the author of the fix for [rot](rot-that-nobody-read.md)

## How it showed

A bit flipped in a snapshot's copy of a page, after the page was hashed and before the copy was written. The file's checksums all held, so the scrubber took it for sound, but no restore would accept it.
A page that the guest never changes again keeps that bit for good. Such snapshots could gather on all three seats, months apart, and the next loss of power would then lose the guest.

## The cause

The checksum was taken at the write, and so vouched for whatever had become of the copy. The same went for a page's number, for the mark that says that a page has changed, and for a snapshot on its way in from another host.

## The mend

The replica adds up the checksums and numbers of its pages just before it hashes them (`common/model/page_sum.h`). The file takes a snapshot only if its whole index comes to the same sum.
If it does not, the last snapshot and the log after it stay, and the replica is rebuilt from them, as after any other flipped bit. A snapshot from another host is fetched again.

To have the scrubber take the state's SHA-256 from the file would have found the same, but only after the last sound snapshot was gone.

## The test

The simulator's `flip-before-a-write`.

## The cost

One more XXH3 of each changed page, 8 bytes of memory a page, and one more pass over the index for each snapshot. No format changed.
