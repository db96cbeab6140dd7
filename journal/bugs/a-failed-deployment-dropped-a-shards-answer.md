# A failed deployment dropped a shard's answer

Found by: models that tested shards on the way to 0.4.0.

**How it showed.** A guest called the first shard of a new service and got 200. The second shard found no hosts, so the first was stopped, with that payment. After such a failure, a restore of the name also took the empty shard for its last owner. The plain guest that had the name before came back only as a fork.

**Cause.** New shards were closed by a token that nobody had, and a tenant's other guests need no token. Nothing recorded that a shard had never been opened.

**Fix.** The leader gives a new shard a token hash that follows from its service's salt, and that no token has. A gateway holds other guests' calls back while it sees that hash, except those of the same service. So one change opens a shard to clients and guests. If a shard is stopped with that hash, and no listed shard of its service is open, its record says so, and a restore prefers any other guest of the name.

A model that tested this fix found that the hash still counted as a token that replaced the earlier service's, which so came back closed. Now a shard replaces its namesake's token only when it is opened.

**Not chosen.** A hold would have done too, but holds are rationed to two a second, end at any change of token, and tell clients that the guest is being stopped.

**Test.** `SiblingCallsTest.AShardIsCalledOnlyByItsOwnServiceUntilItIsOpened`, `MissingShards.LoseTheirTokenToANamesakeOnlyOnceThatIsOpened`, and `FailedDeployments` in `test_shards.py`.

**Cost.** The API refuses a `caller_token` in the deployment of a new shard. A record in the register has one more flag.
