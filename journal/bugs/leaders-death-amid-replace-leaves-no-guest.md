# leaders-death-amid-replace-leaves-no-guest

Script: `leaders-death-amid-replace-leaves-no-guest`

Found by: a model's outside check of earlier checks' leads, at 7e8ce1c3.

The next leader had neither the original nor its successor.

**Cause.** Only the leader's memory joined the deletion to the deployment.

**Mend.** They are one transaction, and a record in etcd precedes the seal.

**Test.** `tests/cluster/test_restore_steps.py`, `Commits`.

**Cost.** A new kind of record.
