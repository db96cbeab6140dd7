# A receipt that was fetched beside a look-up was not booked

Script: `receipt-beside-a-look-up-is-not-booked`

Found by: a model's check of [the mend for fetched receipts](fetched-receipts-overrun-the-reserve.md).

**How it showed.** A handler charged a card, and then fetched the customer and the receipt at once. Of 60 orders with receipts of 200 kB, for 8 MiB, 19 were not booked.

**Cause.** Only the first GET carried the charge's result, so the second's never waited for room.

**Mend.** Up to four GETs carry it, if no wait or commit comes between them. Each reserves a booking's room, so a thousand would refuse all other work.

**Test.** `AFetchedReceiptWaitsThoughAnotherGetLeftFirst`

**Cost.** Such a handler reserves up to four times the room meanwhile.
