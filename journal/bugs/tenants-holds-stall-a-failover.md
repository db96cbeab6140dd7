# Tenants' holds stalled a failover

Script: `tenants-holds-stall-a-failover`

Found by: a model's outside check of the guards between users.

**How it showed.** Two tenants began and ended holds 48 times a second, and a third's failover took 8 s.

**Cause.** Each change rewrote all of a guest's settings, in the chain of commits that failovers share.

**Mend.** Each tenant gets eight changes at once, and then two a second.

**Test.** `Holding` in `cluster.greedy_tenants`

**Cost.** A tenant that stops many guests with backups at once is slowed. Its commands retry.
