# stop-of-a-quarantined-guest-has-no-fence

Script: `stop-of-a-quarantined-guest-has-no-fence`

Found by: a model's outside check of earlier checks' leads, at 7e8ce1c3.

A plain stop with no gateway up left 5 of 20 payments.

**Cause.** Any refusal of the repair led to deletion, with no fence.

**Mend.** The refusal goes to the caller. A guest with no sound replica config needs `--force`.

**Test.** `tests/cluster/test_unknown_archivers.py`, `Stops`.

**Cost.** That stop needs a gateway.
