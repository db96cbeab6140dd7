# A restored shard took a token that its service had withdrawn

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** `caller-token` succeeded while one shard was stopped. Once restored, that shard took the old token.

**Cause.** Commands on a service act on the shards that are listed, and the register keeps withdrawals by each guest's name.

**Fix.** `caller-token`, `secret` and `upgrade` fail while a shard is missing, name it, and say to repeat the command. And whatever a shard loses is recorded as withdrawn from each shard of its service that is not listed, in the same transaction. So is the new token, unless the change opens the shard to all.

**Not chosen.** A restored shard could copy a listed one, but none is listed when a whole service is restored. It could read all the other shards' records, but would then lose what was withdrawn from one of them while it ran.

**Test.** `MissingShards` in `unit.controller`, and `test_a_shard_that_is_restored_lacks_what_its_service_has_withdrawn`

**Cost.** The leader cannot tell a change of one shard from a change of the service. So a missing shard also loses what is withdrawn from just one other. The restore says what it has left out.
