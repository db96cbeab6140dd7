# Roll charges open orders twice

Script: `roll-charges-open-orders-twice`

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

**How it showed.** 10 of 10 open orders were charged twice.

**Cause.** With no new gateway up, an old one was chosen.

**Mend.** No guest with calls is moved to another gateway of format 3 unasked. One that restarts without an upgrade still takes back its own guests.

**Test.** `cluster.rolls_with_calls`.

**Cost.** Such a guest pauses until a newer gateway is up.
