# refused-restore-halts-a-rebuilt-guest

Script: `refused-restore-halts-a-rebuilt-guest`

Found by: a model's outside check of the archive and restores, at 7e8ce1c3.

After a refused `restore --site`, the rebuilt guest answered only 503.

**Cause.** The seal came before admission.

**Mend.** It comes after the replay and the rehearsal.

**Test.** `tests/cluster/test_restore_steps.py`, `Refusals`, for the order of steps. None has a lost etcd or `--site`.

**Cost.** An original that still runs elsewhere is replayed twice.
