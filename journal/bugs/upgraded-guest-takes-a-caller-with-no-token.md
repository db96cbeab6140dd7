# An upgraded guest took a caller with no token

No script. Found by: CI, where `WithAnUpgradeUnderWay` in `test_old_etcd.py` failed once. It failed 2 of 120 runs with 40 at once on 11 cores, and none of 48 with 16.

**How it showed.** An upgrade set a callers' token. The status showed the new revision, and a request with no token then got 200 from the new program.

**Cause.** Tokens were checked only against etcd's settings. The guest's own gateway hears first that an upgrade has taken over, then the leader, and last the gateways' watches of etcd.
That takes a few milliseconds, but as long as etcd or the controllers are away.

**Mend.** The guest's gateway checks each request's mark against the settings that the guest runs under, with the function that the relay uses.

At first it answered 503, since a request that was read under the old settings may well have had the new token. That refused rightful callers, against P55. Now nobody needs etcd's word of the outcome:

- If the guest had no token, the request still has its header. The guest's gateway checks that, takes it out, and names the caller as the first gateway would have.
- If it had one, every gateway also lets the token of the ordered upgrade through, and the guest's own says which counts.

Others get 401.

**Test.** `AnUpgradeWithAToken` in `unit.gateway`, and `cluster.upgraded_tokens`.

**Cost.** A guest with a token has one or two more checksums of 64 bytes for each request.
