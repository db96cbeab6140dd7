# A restore can still charge a timer's work twice

Script: `restore-charges-a-timer-twice`

Found by: the audit of commit 9f02c04a.

**This is still open, and no fix is possible for a key that is drawn when the timer fires.**

**How it shows.** A guest plans a renewal, and is backed up. The original takes one request, and its timer then draws a key and charges the renewal. The restored guest's timer draws another key, and charges it again.

**The cause.** A timer goes on with the random stream of the last event. For the original that was the request, and for the copy the event before.

**Why no other rule can do.** Take one backup, and two things that the original may do next.

1. It takes a request that changes nothing. Its timer draws a key, and charges the renewal.
2. It takes a request that puts another order in the renewal's place, and the renewal off until tomorrow. Its timer fires at the same instant, draws a key, and charges that order.

The copy has only the backup, so it draws the same bytes in both cases. In the first those must be the original's, or the renewal is charged twice. In the second they must not be, or the partner takes the renewal for a repeat of the order, and it is never charged.
So the original's bytes would have to depend on which of the two it is in. But when it draws, its host has seen the same in both: a request, a reply, a wait with the same deadline, and a timeout. What the bytes are for lies in the guest's memory, which any request changes, and shows only in the call that follows.

So one of the two must go wrong. We keep the one that a partner's records show, and that can be refunded.

Tercet's own key for a call is made after the call is known, so that argument does not cover it. It would need a name for each timer that is the same in both guests, and a host sees only the earliest deadline, which a guest works out anew at each wait. That has not been tried.

**What a guest can do.** Draw the key when it plans the work, and keep it with that work.

**The test.** `test_a_restored_timer_draws_the_key_that_it_drew_in_the_original`, which is expected to fail.
