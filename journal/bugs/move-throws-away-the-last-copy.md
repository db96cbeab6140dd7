# Move throws away the last copy

Script: `move-throws-away-the-last-copy`

Found by: a model's outside check of the operator's tools, at 7e8ce1c3.

**How it showed.** Moving a paused guest lost 10 of 20 acknowledged payments.

**Cause.** A move began an epoch although only the gateway had the log.

**Mend.** `RemovalGuard` refuses a move, or that gateway's revocation, while the seats that do not vote are a quorum. A gateway that is cut off from running hosts may be left.

**Test.** `cluster.last_copies`.

**Cost.** None.
