# refused-restore-halts-a-quarantined-guest

Script: `refused-restore-halts-a-quarantined-guest`

Found by: a model's outside check of the design, at 7e8ce1c3.

A refused `--replace` halted a quarantined guest for good.

**Cause.** It was taken for absent, and sealed.

**Mend.** It is refused first, with the advice to rebuild it.

**Test.** `tests/cluster/test_restore_steps.py`, `Refusals`.

**Cost.** Nothing.
