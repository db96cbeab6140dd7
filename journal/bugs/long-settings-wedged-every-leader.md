# Long settings wedged every leader

Scripts: `former-origins-wedge-every-leader`, `long-origins-wedge-the-leader`, `long-token-hash-stops-all-repairs`

Found by: a model's outside check of what one tenant can do to others, at 6b688480.

**How it showed.** After 26 upgrades, each to one origin whose port had 11,500 leading zeros, etcd refused every transaction as too large. No guest was repaired or deployed. A restore with a `caller_token_hash` of 125,000 letters did the same.

**Cause.** The leader decides in memory and then writes, and one transaction holds a spec up to seven times. The limit of 24 KiB counted neither former origins nor the token's hash. The chain of commits sent a refused transaction again for ever, unless it had too many writes.

**Fix.** `controller/state/spec_size.h` holds the bound. Every write of a guest's record first trims its spec: former origins beyond 40 KiB go, oldest first, and a hash that is too long to match a token becomes "closed". So a cluster that is wedged recovers as soon as a new controller leads. Deployments and upgrades are measured before they are accepted, and a restore takes only real hashes. If etcd still refuses a transaction of over 1,500 KiB, the leader logs that and resigns.

Refusing long origins was considered and dropped. It mends no stored spec, and it would keep a guest that has one from being upgraded. The first measure left out the fields of format 6, since a new guest has no format yet. The test of a long feed found that.

**Tests.** `LargeSpecs.*`, `SpecSize.*`, `CommitChain.*` and `Admission.ARestoreTakesOnlyHashesForItsCallersToken`. The simulator's etcd now refuses what the real one does.

**Cost.** An open call to an origin that was trimmed ends as unknown if its gateway changes. 40 KiB is about 1,000 origins of the usual length.
