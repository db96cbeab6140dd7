# `revoke` gave up the only archiver that had a guest

Script: `revoke-gives-up-the-only-refilled-archiver`

Found by: a model's check of the operator's tools.

**How it showed.** Two of three archivers were being refilled, and the third was revoked without `--force`.

**Cause.** The guard took any archiver that answered for whole.

**Mend.** One that is refilling, or behind a guest, counts as lost. If the one to be revoked is down, all others say that they are refilling, since they cannot ask it. The first mend therefore ignored refilling in that case, and so still gave up a stopped archiver beside two empty ones. To count it always would have let no dead archiver be revoked. So an archiver now also says whether it has been refilling ever since it started, and that counts.

**Test.** `test_no_other_is_revoked_while_one_has_yet_to_be_refilled`, `test_one_that_is_down_is_revoked_only_once_the_others_were_refilled_from_it`

**Cost.** Such a revocation waits, or needs `--force`. So does that of a dead archiver whose peer has restarted since, even on a sound disk. An answer of format 5 has one more field.
