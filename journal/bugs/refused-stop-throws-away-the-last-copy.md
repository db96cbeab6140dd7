# A refused stop threw away the last copy

Script: `refused-stop-throws-away-the-last-copy`

Found by: a model that tested the fix of refused restores.

**How it showed.** After a refused `stop` or `--replace` of a paused guest, 10 of 20 acknowledged payments were gone.

**Cause.** The fence began a new epoch, which dropped the gateway's log.

**Mend.** The Stopper asks `check_log_is_elsewhere` before a fence that the archive could undo.

**Test.** `test_a_refused_stop_leaves_the_gateway_its_log`

**Cost.** Such a guest is replaced only with `--force`. Its stop first asks the archivers.
