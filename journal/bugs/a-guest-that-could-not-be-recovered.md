# A guest that had lost two disks could not be forced on

Script: `simulator-seeds`

Found by: the simulator's `two-disks-lost`, seed 8028298

**How it showed.** Two seats' disks were wiped under a gateway that lived on. The guest stayed paused, and `tercet recover` answered that there was no need.

**The cause.** The two had stored a snapshot that the third had not, and the gateway had cut its log there. So nobody could supply a snapshot from which that log went on. The third seat had all that was needed, but only a new gateway fetches a seat's log.
A recovery could be forced only once a new gateway was waiting, and with one gateway that moment never came.

**The mend.** It can also be forced on a guest whose gateway says that it [can build no replica](a-forced-recovery-threw-away-a-live-log.md). That starts a new epoch, from the log of the seat that is left.

**Tests.** `Failover.ARecoveryCanBeForcedUnderALiveGatewayOnlyIfThatIsStranded`.

**The cost.** None. Two lost disks are outside the promises, so it still takes an operator.
