# A forced recovery needed a restart of the last host

Script: `forced-recovery-leaves-the-last-seat-without-its-snapshot`

Found by: a tester of [the mend of forced recoveries](a-forced-recovery-threw-away-a-live-log.md). It takes two lost disks.

**How it showed.** One host was off while the log passed a checkpoint, and the other two lost their disks. `tercet recover --force` was accepted, but the guest waited until the host that was left was restarted.
Until that host answered, the refusal also said that the gateway "can fill seats", which is false if all three disks are lost. That scene [lost inputs too](parking-let-a-gateway-cut-its-log.md).

**The cause.** The gateway ordered that seat to fetch a snapshot, from nobody or from the two dead hosts. Its follower forgot its own at once, and reported none to every later epoch.

**The mend.** The snapshot is now only set aside. At the next fence, if no other is on its way, the follower takes it back, as a restart would. It restores its replica only when a session follows, so an order that is repeated costs no restore.
A gateway does not call itself stranded while a seat that reports no snapshot has a log which meets its own. The refusal now says only what the controller knows.

**Tests.** `TwoSeatsLost.LeaveTheThirdItsSnapshotForARecoveryThatIsForced`, and `test_a_recovery_that_is_forced_under_a_stranded_gateway_needs_no_restart` in `test_seat_down.py`. Both have the log cut before anything is parked, and then restart the gateway, for it would otherwise no longer be stranded.

**The cost.** None.
