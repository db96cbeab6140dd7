# An old gateway took its guests back

K20

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A gateway of format 3 that restarted without an upgrade was given its guests, with their open calls. It was given rebuilt and repaired guests too.

**Cause.** Four ways to a new epoch did not ask whether the gateway repeats open calls. The fourth is a withdrawn stop.

**Mend.** Each asks. `tercet move` to the same gateway overrules that. An old leader that gives a guest to an old gateway runs no code of this release, so nothing here can stop it.

**Test.** `cluster.rolls_with_calls` has the restart and the repair.

**Cost.** Such a guest pauses until a newer gateway is up, or it is moved.
