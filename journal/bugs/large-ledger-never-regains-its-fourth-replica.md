# A large ledger never regained its fourth replica

Script: `large-ledger-never-regains-its-fourth-replica`

Found by: a model's outside check of the store and large ledgers.

**How it showed.** Each copy that took over about 70 s was given up, for ever.

**Cause.** Every patience for a copy goes by the snapshot's size, which hosts reported without its cold pages.

**Mend.** They add the slots in use of the file of pages. The figure stops at 64 GiB, for which a standby has 19 hours.

**Test.** `test_the_size_that_a_new_replica_is_given_time_for_includes_the_ledger`

**Cost.** A gateway may keep 256 MiB of a large ledger's log for a laggard, as for any large guest. A host that only pretends to copy is given up later.
