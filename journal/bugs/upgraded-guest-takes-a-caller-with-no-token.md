# An upgraded guest took a caller with no token

No script. Found by: CI, where `WithAnUpgradeUnderWay` in `test_old_etcd.py` failed once. It failed 2 of 120 runs with 40 at once on 11 cores, and none of 48 with 16.

**How it showed.** An upgrade set a callers' token. The status showed the new revision, and a request with no token then got 200 from the new program.

**Cause.** Tokens were checked only against etcd's settings. The guest's own gateway hears first that an upgrade has taken over, then the leader, and last the gateways' watches of etcd.
That takes a few milliseconds, but as long as etcd or the controllers are away.

**Mend.** The guest's gateway checks each request's mark against the settings that the guest runs under, with the function that the relay uses. It answers 503 and not 401, since a request that was read under the old settings may well have had the new token.

**Test.** `AnUpgradeWithAToken` in `unit.gateway`. The cluster test is unchanged.

**Cost.** Callers are refused between such an upgrade's end and etcd's word of it. A guest with a token has one or two more checksums of 64 bytes for each request.
