# An overloaded guest's cut was never made

Found by: the author of the fix for `outputs-stop-with-a-replica-down`, in seed 79 of the simulator's `same-refusals`

**How it showed.** A guest was sent twice what its hosts could run. After 1.5 s nothing had been refused, and its replies were nearly a second late.

**The cause.** A cut is made on a tick. Each report of a host wiped out the verdict that one was due, and only a report of further running gave it again. Hosts report their syncs at the same point of every tick, so the last report before each tick could always be one of those.

**The mend.** A report that tells of no further running leaves the verdict as it is. It costs nothing.

**Tests.** `CapacityMeter.KeepsItsVerdict*`, and that seed.
