# A fork from before `--allow-call` charged twice

Script: `until-before-allow-call-charges-twice`

Found by: a model's outside check of the archive and restores.

**How it showed.** Once the fork was allowed calls, a client's repeat charged again.

**Cause.** Doubt of keys began only with the release of a review, and a fork with no origins has no review.

**Mend.** It also begins with the upgrade that gives a fork its first origin. Doubting keys in every fork was rejected: a ledger with no calls would refuse all ordinary keys for a day. From format 5 on, the doubt begins with every fork and lies dormant until it has an origin, so a move or a continuation hands it on. That also mends a move that forgot the doubt of fast UUIDv7s once a short `--key-lifetime` had passed.

**Test.** `test_a_fork_to_before_the_first_origin_doubts_keys_once_it_may_call`, `cluster.fork_successors`

**Cost.** 423s after such an upgrade, until `--accept-keys`.
