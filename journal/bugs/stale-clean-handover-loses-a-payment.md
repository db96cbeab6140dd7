# A stale report of a clean handover lost a payment

Script: `stale-clean-handover-loses-a-payment`

Found by: a model's check of the mends.

**How it showed.** A stopping gateway reported a guest as handed over, lost the controller, served on, and died. A payment that had its 202 was on one host that denied it, and on one that was 50 ms away. It was lost.

**Cause.** The controller believed that report at any age, so the next gateway waited 20 ms for the third seat, and not 400.

**Mend.** The controller believes it for 0.9 s from when it was first made, which is before any gateway serves on. The age is judged as the move is decided, so one that etcd takes seconds to write can still be called clean.

**Test.** `Failover.AHandoverIsCleanOnlyWhileItsGatewayCannotHaveServedOn`

**Cost.** A later takeover, as when the only gateway restarts, treats a slow seat as after a gateway's death.
