# The new command could not upgrade a guest under a leader of 0.3.0

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** After the first step of a roll, `tercet upgrade` and `tercet secret set` failed with `unknown member "feed"`.

**Cause.** An upgrade's request had every member, chosen or not, and 0.3.0 refuses one that it does not know. The stand-in for the last release knows them all, so no test showed it.

**Fix.** An upgrade sends only what was chosen, as a deployment does.

**Test.** `test_they_upgrade_a_guest_and_set_its_secret_under_a_leader_of_the_last_release`, with the suite `last-release`.
