# replace-deletes-payments-of-absent-hosts

Script: `replace-deletes-payments-of-absent-hosts`. K1.

Found by: a model's outside check of the limits that the documents admit, at 7e8ce1c3.

`--replace` with two hosts away left 5 of 15 payments.

**Cause.** A replacement was exempt from the wait for the archive.

**Mend.** The exemption is gone.

**Test.** `tests/cluster/test_restore_steps.py`, `Refusals`.

**Cost.** It needs `--force` there.
