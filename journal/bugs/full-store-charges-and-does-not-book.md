# A nearly full store charged cards and did not book them

Script: `full-store-charges-and-does-not-book` (K6). Found by a model's outside check.

**How it showed.** In a store that was 94% full, receipts grew from 100 bytes to 200 kB while 60 charges were open. Of 80 cards charged, 58 were booked.

**Cause.** The reserve goes by the mean of earlier bookings, and nothing looked again when a result came.

**Mend.** A result waits until the room covers it: see [the last room](../the-last-room.md), which also says what is left.

**Test.** `OutgrownReserve.*` in `last_room_test.cpp`.

**Cost.** In a full store a payment may wait until keys are deleted or the quota is raised. It needs settings of format 5.
