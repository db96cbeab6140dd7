# A full store went on charging cards that it could not book

Script: `full-store-charges-without-end`. Found by a model that tested the fix which caused it. No release had it.

**How it showed.** A full guest booked each result in two commits: a status, and then a line of 1 kB. It charged 40 cards, and booked one. An upgrade of a full guest also let out a charge that it could not book.

**Cause.** 68be4230 let single calls leave a full store while bookings added nothing. It judged a booking by its first commit, and a new program forgot what it had learnt.

**Mend.** That part is undone. No call but GET and HEAD leaves a full store.

**Test.** `LastRoom.LetsNoCallLeaveAFullStore`, and `test_a_full_store_shows_in_the_status_and_lets_no_charge_leave` as it was before.

**Cost.** [A full store cannot send what would empty it](full-store-cannot-send-what-would-empty-it.md) is open again.
