# A roll undid the operator's drain

Script: `roll-undoes-the-operators-drain`

Found by: a model's outside check of release 0.3.0.

**How it showed.** The operator drained a host while a roll was restarting its machine, and was told that it could be stopped. The roll then gave it replicas again.

**Cause.** The roll ended with an unconditional undrain of the hosts that it had listed at its start.

**Fix.** It undrains with `?only=roll`, which the leader applies only while the drain is still a roll's. A leader of 0.3.0 refuses that query, so with such a leader the roll only looks at the status first.

**Test.** `ARollUndoesOnlyItsOwnDrain`, `test_a_roll_leaves_a_drain_that_the_operator_gave_meanwhile`

**Cost.** None.
