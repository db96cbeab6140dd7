# The guide restarted a missing unit

Script: `upgrade-guide-restarts-a-missing-unit`

Found by: a model's outside check of the operator's tools.

**How it showed.** A machine of the last release has no `tercet.target`.

**Cause.** Only `tercet fleet` writes that.

**Mend.** The manual restarts `tercet-*@*`, which matches every node's unit.

**Test.** `ops.package`

**Cost.** None.
