# Four replicas lose payments with a zone

Script: `four-replicas-lose-payments-with-a-zone`

Found by: a model's outside check of clients' records against the promises, at 7e8ce1c3.

**How it showed.** After one host of four restarted, a lost zone took 20 of 30 confirmed payments.

**Cause.** Retiring the dead seat dropped the zone mates, who then made a quorum.

**Mend.** Mates are named among three seats too: see [the design](../mates-among-three-seats.md). In format 4 such a seat gets a learner, and is not retired.

**Test.** The simulator's `Custody` demands two zones for each acknowledged input, in `sim.four-seats` and `sim.zones`.

**Cost.** Until the next standby is seated, one host sets the pace, as it did while the dead seat stayed.
