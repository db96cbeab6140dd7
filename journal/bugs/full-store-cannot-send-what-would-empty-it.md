# A full store refused the calls that would have emptied it

Script: `full-store-cannot-send-what-would-empty-it` (K54). Found by a model's outside check.

**How it showed.** A guest that deletes each record once a partner has taken it could send none of its 81.

**Cause.** Every POST is refused within the margin, whatever its booking would do.

**Still open.** One call at a time was let out, on pages that ordinary commits left. That [lost bookings](full-store-charges-without-end.md), which is worse, and was undone. [The last room](../the-last-room.md) has the options. A charge and a call that frees room look alike until their results are booked, so only a call that has `Tercet-Needs-No-Room` leaves. Otherwise delete keys or raise `--data-mib`, or send by webhooks, which leave a full store.

**Test.** `test_a_full_store_can_send_the_records_that_it_would_then_delete_though_no_call_says_so` in `test_open_store.py`, which is expected to fail.
