# A slip that nobody had logged was forgiven

Found by: the rules `nothing-forgiven` and `no-hurried-descent`, in the long check of the promises on commit e43d575a

**How it showed.** Every node was killed. Three guests then owed one slip less than their last status had said.

**The cause.** A new gateway takes the debt from the log, and a slip is logged only by the next entry that two seats save. These were 8 to 16 ms old. That was so at commit 9f02c04a too, where the two slips of each change of gateway covered it, until those were [excused](gateway-failures-suspended-a-guest.md).
Worse, a gateway that died while it had no quorum lost all the slips of that time.

**The mend.** A gateway reports each slip at once, and the leader now hands its last count and debt to the next gateway, which owes the difference.

**What cannot be mended.** If the leader dies in the same moment, nothing that survives has heard of the slip. The rule now allows for just that: slips of the last 1.5 s, when their gateway and a controller are struck at once.

**The rung that was left 0.8 s early** was the rule's mistake. A cut for overload ends any hold once the queue should have gone, which can be 5.7 s later. The rule allowed for that only if the cut came after the status that it began from, and this one came just before.

**The tests.** `Handovers.KeepASlipThatNoSeatHasLogged`, `Failover.ANewGatewayIsToldOfTheSlipsThatTheLastReported` and `ScheduleTest.ANewGatewayOwesTheSlipsThatWereReportedAndNotLogged`.

**The cost.** Two fields of an assignment, in format 3.
