# A restored state lingered on a host, in the clear

No script. Rule `secret-is-encrypted` of `promises.commerce`, seed 484633307.

Found by: CI.

**How it showed.** A webhook's signing key was in a file on one host, 15 s after that host had a snapshot of its own.

**Cause.** By reading: the host had been seated soon after a restore, and so had fetched the origin, which is not encrypted. If any host reported an origin as unused while a seat still lacked a snapshot, the leader had it kept for `kModuleRetention` longer. Otherwise it was dropped at once, so nothing could rely on that.

**Mend.** That retention is gone. An origin is still in the clear until every seat has a snapshot.

**Test.** `test_one_leaves_every_host_as_soon_as_its_last_seat_has_a_snapshot`. That rule meets the case only by chance.

**Cost.** None is known.
