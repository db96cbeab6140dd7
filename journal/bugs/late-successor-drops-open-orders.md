# A late successor dropped open orders

Script: `late-successor-drops-open-orders`

Found by: a model's check of the mends.

**How it showed.** Another gateway came back 5 s after the first one's SIGTERM. Ten open orders got 504 at the move, though all were charged and booked.

**Cause.** To resume a guest cancelled its planned move, though the guest was still on offer. Only a planned move claims replies.

**Mend.** Such a move is only put off, so the old gateway claims its clients' replies whenever it comes. A request that is sealed and not yet saved at that instant still gets 504. Having the successor await a second drain would spare those, but would add 0.8 s to the pause whenever the old gateway has already left.

**Test.** `test_a_gateway_that_stops_gets_its_clients_replies_from_a_late_successor`

**Cost.** None known.
