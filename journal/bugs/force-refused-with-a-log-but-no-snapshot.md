# A forced recovery was refused for a seat that had a log and no snapshot

Script: `force-refused-with-a-log-but-no-snapshot`

Found by: a tester of [the mend of forced recoveries](a-forced-recovery-needs-a-restart.md). It takes damage to two disks, which is more than is promised.

**How it showed.** One seat was behind the gateway's log, one had lost its disk, and one had lost only its snapshot. The gateway could fill no seat, yet `tercet recover --force` was refused without end.
After a restart of the gateway it was accepted, but the guest stayed paused. It served again once that seat's log had been deleted by hand, and the recovery forced.

**The cause.** `ProgressTracker::is_stranded` took a seat that reports a log and no snapshot for one that has only set its snapshot aside. A forced recovery then adopted that seat's log, which no snapshot reached.

**The mend.** The gateway no longer has to guess. A host says `NoSnapshot` if its disk has none for its log and none is on its way. Such a seat does not keep its gateway from being stranded, nor does it count as one that is left.
A forced recovery passes over its log, after a second, if no other replica's snapshot may reach that log and another seat has both a log and an agreed snapshot. The seat drops the log only when it has installed a snapshot.

**What it leaves.** A snapshot that is there but damaged does not count as lost, since [it may yet be mended](../../docs/formats.md#corruption). To give one up, stop its host, move that file aside, and start the host again.

**Tests.** `TwoSeatsLostButForOneLog.*`. Two of them show that the log is kept where it can still be of use.

**The cost.** One more message in format 3.
