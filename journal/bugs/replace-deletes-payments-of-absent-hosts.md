# replace-deletes-payments-of-absent-hosts

Script: `replace-deletes-payments-of-absent-hosts`

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

`--replace` with two hosts away left 5 of 15 payments.

**Cause.** A replacement was exempt from the wait for the archive.

**Mend.** The exemption is gone.

**Test.** None in the tree yet: only the script shows it. `Refusals` in `tests/cluster/test_restore_steps.py` is in commit 37a83c03, which is not applied.

**Cost.** It needs `--force` there.
