# One host withheld a saved input

Script: `short-log-loses-a-payment`

Found by: the audit of commit 9f02c04a

**How it showed.** A payment had its 202 from an intruder and one honest seat, while the third lagged. The guest moved to a gateway from which that honest seat was 50 ms away. The intruder said that its log had one entry, and the payment was gone.

**The cause.** Two intact seats are enough if neither lies, so a recovery waited only 20 ms for the third. No MAC can show what a host leaves out.

**The mend** has four parts.

1. Every report of a gateway says how far its log is saved. The controller writes that into the next assignment, and a new gateway adopts no shorter log, however long it must wait. Only `tercet recover` overrides that.
2. Before a planned move, the gateway stops sealing, waits until all is saved, and reports. So nothing is left to withhold.
3. Otherwise the report may be a second old. So an entry that is saved while a seat lacks it gets a *mark*: the gateway at once tells every controller how far the log is saved. Every one, since the leader may be lost with the gateway.
   The third seat has until just before the entry's deadline, so a healthy guest has few marks. Nothing waits for a mark, so one slow host still moves no reply.
4. A mark may not arrive. So the third seat is also waited for, unless its link has failed: until a second after the last gateway was heard, and for 0.4 s at least.

Without the third part, the simulator's `scheming-host-and-a-silent-one` lost an input in 15 seeds of 300. With marks to the leader alone, `scheming-host-and-a-lost-leader` did in over a third.

**What is left needs four faults at once**: a broken host, a gateway that fails, an honest seat that is dead or silent for the whole wait, and no word from that gateway to the other honest seat *or to any controller that survives it*.
No design can mend that and keep the other promises. Call the broken host L, and the honest ones A and C.

1. The gateway hears from L and A that they have an input, and reaches neither C nor a controller. It must acknowledge the input, since it is promised to do so with a seat down, and to need no controller. Then it dies, and A falls silent.
2. In another run nobody lies and no input comes. The same links fail at the same times, and the gateway and A die for good. The guest is promised to go on from L and C.

If L denies the input in the first run, then L, C, the controllers and the new gateway see exactly the same in both. So the guest goes on in the first too, without the input.
It takes a fourth replica, or an acknowledgement that waits for a third node, or a guest that waits for an operator whenever a machine takes its gateway and a seat with it.
`scheming-host-and-an-unheard-gateway` shows it, in 7 seeds of 100. It is now [a stated limit](../../docs/guarantees.md#when-too-many-copies-are-destroyed), and `sim.withheld-from-all-but-the-archive` shows that `--archive all` closes it.

**Tests.** `sim.withheld-from-a-new-gateway`, `sim.withheld-from-a-new-leader`, `RecoveryTest.WaitsFor*`, `RecoveryTest.AdoptsNoLessThanTheLastGatewayHadSaved`, `HandoversOfABusyGuest.*` and `Failover.EachNewGatewayIsToldHowFarTheLogWasSaved`.

**The cost.** If a gateway is killed just as a host falls silent, that seat's replacement begins after 1 s and not 0.4 s. With a silent seat, inputs are saved again 0.4 to 1 s after the change of gateway, and not 20 ms.
A guest whose two holders have both lost a saved input now waits for the operator, where it went on without. While seats lag, a gateway sends each controller up to 500 small messages a second. The first three parts need format 3.
