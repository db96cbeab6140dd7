# Fetched receipts overran the store's reserve

Script: `fetched-receipts-overrun-the-reserve`

Found by: a model's check of the mends.

**How it showed.** Each order charged a card, fetched a receipt of 200 kB with a GET, and booked both. Of 80 orders in a nearly full store, 23 were charged and not booked.

**Cause.** A GET that carries a charge's result never waited for room, so that no result could wait on another for ever. And a burst's charges each entered the mean of bookings as zero, of which only one was corrected.

**Mend.** Such a GET's result waits for the room of both results. It counts no other GET's room, and goes ahead of the charges that wait, since those count its room. Without that order a raised quota freed no payment. Each such booking now enters the mean.

Giving each of them the charge's earlier zero was rejected on paper: 60 zeros and then 60 sizes would overstate the mean two to four times.

**Test.** `*FetchedReceipt*` in `last_room_test.cpp`: one each for the wait, the order and the mean. Each fails without its part.

**Cost.** In a full store, a GET that directly follows a charge's result can wait until keys are deleted or the quota is raised, even if nothing of it is booked. It needs settings of format 5.
