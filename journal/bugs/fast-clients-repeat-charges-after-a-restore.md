# A fast client's repeat charged again after a restore

Script: `fast-clients-repeat-charges-after-a-restore`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A UUIDv7 from a clock that was a minute fast was charged by the original, and again by its fork.

**Cause.** A fork shut out the stamps up to its restore, but its original took stamps of up to five minutes ahead.

**Mend.** In format 5 a released fork gives 423 to an unknown UUIDv7 of those five minutes, until `--accept-keys`. To learn the clients' greatest lead would spare most forks that, but misses a client that first came after the backup.

**Test.** `cluster.fork_keys`, `RefuseOnlyUnknownKeysThatTheOriginalMayHaveTaken`

**Cost.** A fork that may make calls takes no new key for five minutes after its restore, unless its tenant accepts the risk.
