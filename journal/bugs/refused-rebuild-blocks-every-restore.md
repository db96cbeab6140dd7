# A rebuild that refused all guests blocked every restore

Script: `refused-rebuild-blocks-every-restore`

Found by: a model's check of the operator's tools.

**How it showed.** For ten minutes restores and deployments were refused, for false reasons.

**Cause.** While a rebuild was open and no guest listed, the format was kept at 3 for old hosts that might yet join.

**Mend.** It is kept at the newest format that any guest's sealed settings show. That leaves a cluster whose guests all still have settings of format 3: there, `tercet discard` them and rebuild once more.

**Test.** `test_the_archive_restores_a_guest_after_a_rebuild_has_refused_all`

**Cost.** None.
