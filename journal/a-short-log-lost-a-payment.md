# One host withheld a saved input

Script: `short-log-loses-a-payment`

Found by: the audit of commit 9f02c04a

**How it showed.** A payment had its 202 from an intruder and one honest seat, while the third lagged. The guest moved to a gateway from which that honest seat was 50 ms away. The intruder said that its log had one entry, and the payment was gone.

**The cause.** Two intact seats are enough if neither lies, so a recovery waited only 20 ms for the third. No MAC can show what a host leaves out.

**The mend** has three parts.

1. Every report of a gateway says how far its log is saved. The controller writes that into the next assignment, and a new gateway adopts no shorter log, however long it must wait. Only `tercet recover` overrides that.
2. Before a planned move, the gateway stops sealing, waits until all is saved, and reports. So nothing is left to withhold.
3. Otherwise the report may be a second old. So the third seat is waited for, unless its link has failed: until a second after the last gateway was heard, and for 0.4 s at least.

**What is left needs a second faulty host.** An input is lost only if it is newer than the last report, the gateway fails, one honest seat lacks the input, and the other honest seat is dead or silent for the whole wait.
From what the new gateway hears, that cannot be told from a dead host beside two honest ones, and in that case the guest must go on within 2 s.
The simulator's `scheming-host-and-a-silent-one` shows it, and is expected to fail.

**Tests.** `RecoveryTest.WaitsFor*`, `RecoveryTest.AdoptsNoLessThanTheLastGatewayHadSaved`, `HandoversOfABusyGuest.*` and `Failover.EachNewGatewayIsToldHowFarTheLogWasSaved`.

**The cost.** If a gateway is killed just as a host falls silent, that seat's replacement begins after 1 s and not 0.4 s. With a silent seat, inputs are saved again 0.4 to 1 s after the change of gateway, and not 20 ms.
A guest whose two holders have both lost a saved input now waits for the operator, where it went on without. The first two parts need format 3.
