# An overlap charges and does not book

Script: `overlap-charges-and-does-not-book`

Found by: a model's outside check of upgrades and the SDKs.

**How it showed.** In a nearly full store, 161 cards were charged and 138 booked.

**Cause.** What was known of bookings stayed with the old program, while the new one was asked. And results that awaited the old program's turn were all let in on the same room.

**Mend.** `LastRoom` moves with the reserve, at each turn and each start. Each such result counts as a whole margin.

**Test.** `LastRoom.HoldsBackTheResultsOfAnOldProgramToo`

**Cost.** An old program takes fewer results in a turn: one for each 4 MiB of room.
