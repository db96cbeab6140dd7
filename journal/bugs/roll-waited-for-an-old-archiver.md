# A roll waited for an old archiver for ever

Found by: a model's outside check of the operator's tools.

**How it showed.** Amid a roll from 0.3.0, an archiver of that release was down for the life of one guest. From then on every `tercet roll` stopped, saying that this archiver had yet to fetch its set's stopped guests.

**Cause.** It waits until both peers have offered that guest, and an upgraded peer offers none in the old way. Only its own upgrade would end that, and the roll waited for it first.

**Fix.** A roll does not wait for the refill of an archiver whose set has one of a later release.

**Test.** `test_a_roll_does_not_wait_for_an_old_archiver_that_a_newer_will_not_refill`, with the suite `last-release`

**Cost.** Until the format has risen, that stopped guest has two copies.
