# An undone `--force` let one request halt the guest

Script: `undone-force-lets-a-request-halt-the-guest`

Found by: the audit of commit 9f02c04a.

**How it showed.** A slow request was going to crash the guest. Meanwhile `upgrade --force` was tried, and undone. The request then got 502 and the guest was held, where it should have got 500 and cost nothing else.

**The cause.** A replica had one savepoint. The upgrade set its own, in place of the one from before the request.

**The mend.** From format 3 on, the upgrade's savepoint is nested in the request's. Both are in the replicated state. If the upgrade is undone, the request's is taken up again.

**The test.** `Upgrade.ByForceThatIsUndoneStillLetsACrashCostOnlyItsRequest`, which restores the replica from a snapshot at 60 moments of that.

**The cost.** While such an upgrade is tried, for 10 s at most, the pages that the request has written are kept twice. Placement counts them once, and a whole checkpoint beside.
