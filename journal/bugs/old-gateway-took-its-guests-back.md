# An old gateway took its guests back

K20

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A gateway of format 3 that restarted without an upgrade was given its guests, with their open calls. It was given rebuilt and repaired guests too.

**Cause.** Four ways to a new epoch did not ask whether the gateway repeats open calls. The fourth is a withdrawn stop.

**Mend.** Each asks. So do `tercet move` and `recover`, which refuse. `tercet roll` takes a machine with an old controller first, and restarts no gateway with guests while only such controllers would be left. If a gateway dies or is restarted by hand in such a cluster, no code of this release runs.

**Test.** `cluster.rolls_with_calls` has the restart, the repair, the move and the roll.

**Cost.** Such a guest pauses until a newer gateway is up.
