# A hashed key passes for a UUIDv7

Found by: a model that tested clients and connectors on real processes.

**How it showed.** Of 2,000 keys that were MD5 hashes in the form of a UUID, 33 got 400 with advice to check the clock. The same order always has the same key, so it can never be paid.

**Cause.** One hash in 64 has the version and variant of a UUIDv7, and its first 48 bits are then read as a time.

**Open.** Treating times after the year 2100 as ordinary keys needs a rule of format 6 in the replicas, and the same rule in five places of the gateway. It would still refuse one key in 4,400. It was not built. The manual says to leave out the dashes.

**Test.** `Uuids.OpenBugAreNotSeenInAHashOfTheSameForm`, which is expected to fail.
