# A restored shard took a token that its service had withdrawn

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** `caller-token` succeeded while one shard was stopped. Once restored, that shard took the old token.

**Cause.** Commands on a service act on the shards that are listed, and the register keeps withdrawals by each guest's name.

**Fix, in part.** `caller-token`, `secret` and `upgrade` now fail while a shard is missing, name it, and say to repeat the command. The restored shard still has the old token until then.

**Test.** `test_a_missing_shards_requests_get_503_and_nobody_else_can_take_its_place`
