# A forged page hid rot

Script: none. The unit test below plays the broken seat.

Found by: reading the mend of [rot under a paused guest](rot-under-a-paused-guest.md)

## How it showed

A host's snapshot had rotted, and it asked the other seats for the pages. A broken seat answered first, with a page of other content and the right checksum.
The host wrote it, and from then on took its file for sound and asked nobody. Later snapshots kept that page until the guest changed it. The next restore refused the file by its hash.

## The cause

The page was taken on its checksum, which is XXH3. A second page with the same checksum takes no search: `tests/support/collision.h` changes five words.

## The mend

What a seat gives is now only an offer, which is kept in memory. It is written in one of two cases:

- The other seat offers the same bytes.
- Each damaged page has an offer, and the file with those pages has the agreed hash, which is SHA-256. That is tried when a seat has answered all questions, with its own offers first, so one honest seat is enough whatever the other says.

Nothing is written before that, so a restart cannot turn an offer into a page. The hash is taken piece by piece, and builds no replica.

## The tests

`PageExchange.AForgedPageHidesNoRot` and `PageExchange.AHashOfTheOldKindNeedsTwoSeats` fail without the mend. The suite's other tests show that one honest seat, or two with a part each, still suffice.

## The cost

With one answer, or two that differ, the whole file is read and hashed once for each seat and round of scrubbing, until it is mended. Meanwhile the offers take memory: at most the damaged pages, once for each seat.
One seat alone must have all the damaged pages before any is written.
A checkpoint from before format 3 has a hash that can be forged too, so its pages need both other seats, or the running replica.
