# A rebuild that refused all guests blocked every restore

Script: `refused-rebuild-blocks-every-restore`

Found by: a model's check of the operator's tools.

**How it showed.** For ten minutes restores and deployments were refused, for false reasons.

**Cause.** While a rebuild was open and no guest listed, the format was kept at 3 for old hosts that might yet join.

**Mend.** That ends with the first round that judges a guest in earnest, as it did if one came back.

**Test.** `test_the_archive_restores_a_guest_after_a_rebuild_has_refused_all`

**Cost.** A host of an old release that joins only after such a round, when no other is old, must be upgraded first.
