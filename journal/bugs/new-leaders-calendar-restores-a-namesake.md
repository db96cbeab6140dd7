# A new leader's calendar had a namesake restored

Script: none

Found by: the simulator's `rival-commands`, in one seed of 4,000.

**How it showed.** A restore brought back an earlier guest of the name, and an order was charged again.

**Cause.** A leader whose calendar was a week slow listed a successor just after its election. Machines that it had not heard counted as agreeing with it, so that guest seemed older than its namesake.

**Mend.** In a cluster with archivers, a deployment waits up to 10 s for enough machines' calendars.

**Test.** `sim.rival-commands`, by chance only.

**Cost.** A deployment just after an election waits for those reports.
