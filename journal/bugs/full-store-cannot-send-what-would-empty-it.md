# A full store refused the calls that would have emptied it

Script: `full-store-cannot-send-what-would-empty-it` (K54). Found by a model's outside check.

**How it showed.** A guest that deletes each record once a partner has taken it could send none of its 81.

**Cause.** Every POST was refused within the margin, whatever its booking would do.

**Mend.** Ordinary commits leave a few pages, on which one call at a time may leave while bookings add nothing: see [the last room](../the-last-room.md).

**Test.** `LastRoom.*` in `last_room_test.cpp`.

**Cost.** Ordinary commits have up to 512 KiB less of the quota. A program's first call to an origin now leaves from a full store, with room to book it, since nothing tells it from one that frees room. It needs settings of format 5.
