# One timer or webhook blocked all others in a full store

Script: `failing-timer-blocks-the-purge`, `dead-merchant-blocks-a-full-outbox`. Found by a model's outside check.

**How it showed.** One timer fired 207,000 times in 30 s, and the timer that would have purged never ran. A merchant that came back got 1 of its 222 webhooks.

**Cause.** To put an entry off may split a page of the index. With no page free it stayed first, and due.

**Mend.** Such an entry is passed over, by a mark in the store's first page: see [the last room](../the-last-room.md).

**Test.** `NoRoom` and `NoRoomInTheOutbox` in `last_room_test.cpp`.

**Cost.** While no page is free, the entries that were passed over share one back-off. It needs settings of format 5.
