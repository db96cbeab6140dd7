# A tenant's status took the leader's loop

Found by: a model, as it listed the inputs that strangers control for SECURITY.md.

**How it showed.** A tenant had ten guests with 2,600 secrets each. Its status had 1.2 MB, and took 20 ms of the leader's loop. Eight clients that asked for it took 53% of that loop, and a neighbour's median query took 42 ms. The default quota allows ten times as many guests.

**Cause.** A tenant's queries were limited in number, and not in cost.

**Fix.** `LoopShares` charges each tenant for the CPU time of its status on the leader, and of its logs and held calls on a gateway. Beyond a fifth of the loop it gets 503. In the same scene, the loop was then 26% busy and the neighbour's median was 19 ms.

**Test.** `LoopShares.*` shows the rule. No test shows that the routes apply it, since that would need a limit on real time.

**Cost.** Such a tenant's commands wait and try again. One status is still made in one piece, which would take 0.2 s for 100 such guests.
