# A forced recovery dropped inputs that the gateway had (K2, K3)

Script: `forced-recovery-drops-inputs-that-a-gateway-has`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** With one host down, a backup was made and the gateway restarted. Twenty payments got 202, and the other two disks were lost. After a forced recovery 5 of 25 remained.

**Cause.** A seat guessed from its log whether another was down, and saw no sign until an input waited. So it kept nothing of what it cut. And a forced epoch threw away all that its gateway held.

**Mend.** Two parts.

1. From format 5 on, a seat keeps whatever it cuts, until the gateway sends `DropSpare`. That replaces the guess. [The first plan](parking-let-a-gateway-cut-its-log.md) was to tell the seats that one is down, but a snapshot can be stored in the 2 s before the gateway knows, and a seat that restarts would forget it.
2. In any format, a forced epoch inherits its gateway's `UndeliveredBatches`, and seals again those that the adopted log lacks. Batches that had been delivered are left out, since their calls would be made twice.

**Test.** `TwoSeatsLost.LoseNothingThatWasParkedThoughASnapshotCameBeforeAnyWaited`, `*.LoseNothingByForceThatTheGatewayHasAcknowledged`, `*.RepeatNothingByForceThatTheLogStillHas` and `TwoSeatsLostInAVeryLongPause.*`.

**Cost.** One small message to each replica for each snapshot. Seats hold the spare log through every pause, and not only through those in which an input waits.

## Still open

Once a pause has outgrown the spare log, the guest needs the operator. It then loses what was delivered after the third seat's last entry, and what an earlier gateway had parked.
The gateway would have to hold a snapshot, which may have 64 GiB, or a seat would have to be built from an archiver. Neither was tried. `TwoSeatsLostInAVeryLongPause.OpenBug*` show both.
