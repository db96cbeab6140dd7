# A host that kept diverging was never replaced

Script: `flapping-host`

Found by: the check of the promises

**How it showed.** A bit was flipped in one host's replica twice a second. In 75 s that made 33 divergences and 24 slips, with six hosts free. So one bad host could spend a guest's budget, and have it suspended.

**The cause.** Each time the replica was rebuilt in place, and was soon back. Nothing remembered the times before.

**The mend.** The gateway counts each time that a seat loses its place, for any reason, while the other two keep theirs. Each takes two minutes to pay off. A seat that owes more than two is reported as late,
and so is replaced with no pause.

**Tests.** `OneLiar.IsCalledLateIfItKeepsDivergingHoweverSoonItIsBack`, and `IsNotBlamedForWhatBefallsTheOthersToo`.

**The cost.** The replacement takes one of the tenant's draws for late seats.
