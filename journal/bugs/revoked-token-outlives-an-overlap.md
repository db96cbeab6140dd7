# A revoked token outlived an overlap

Script: `revoked-token-outlives-an-overlap`

Found by: a model's outside check of the operator's tools.

**How it showed.** In 4 to 13 of 100 races, the revoked token worked on.

**Cause.** The second command built on the record from before the first, which still waited for etcd.

**Mend.** `LastingWriter` reads its own queued writes.

**Test.** `cluster.withdrawn.TenantsRace`

**Cost.** None.
