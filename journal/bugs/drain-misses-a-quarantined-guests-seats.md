# Drain misses a quarantined guests seats

Script: `drain-misses-a-quarantined-guests-seats`

Found by: a model's outside check of earlier checks' leads, at 7e8ce1c3.

**How it showed.** A quarantined guest's hosts were called empty, and forgotten with no `--force`.

**Cause.** `guests_on` leaves such guests out.

**Mend.** The status and `RemovalGuard` count them.

**Test.** `cluster.last_copies`.

**Cost.** None.
