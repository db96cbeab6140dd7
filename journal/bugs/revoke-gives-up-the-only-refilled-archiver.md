# `revoke` gave up the only archiver that had a guest

Script: `revoke-gives-up-the-only-refilled-archiver`

Found by: a model's check of the operator's tools.

**How it showed.** Two of three archivers were being refilled, and the third was revoked without `--force`.

**Cause.** The guard took any archiver that answered for whole.

**Mend.** One that is refilling, or behind a guest, counts as lost. If the one to be revoked is down, refilling does not count: all others then say so, and no dead archiver could be revoked.

**Test.** `test_no_other_is_revoked_while_one_has_yet_to_be_refilled`

**Cost.** Such a revocation waits, or needs `--force`.
