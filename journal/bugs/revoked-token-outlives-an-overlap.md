# A revoked token outlived an overlap

Scripts: `revoked-token-outlives-an-overlap`, `revokes-at-once-destroy-a-guest`

Found by: a model's outside check of the operator's tools.

**How it showed.** In 4 to 13 of 100 races, the revoked token worked on. Three revocations at once took all of a guest's hosts.

**Cause.** The second command built on the record from before the first, which still waited for etcd.

**Mend.** `LastingWriter` reads its own queued writes.

**Test.** `cluster.withdrawn.OperatorsRace`

**Cost.** None.
