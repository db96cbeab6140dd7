# Pauses that are still too long

K84, K85, K87 and K90. Found by: a model's runs of the fleet and of the long checks. **All are open.**

**K85, the machine with both leaders.** `sim.open-bug.both-leaders-lost` takes the leader, a gateway and six of 120 hosts, and stops etcd.

| etcd is away for | the gateway's last guest serves after (six seeds) |
| --- | --- |
| 0.4 or 0.8 s | 1.9 to 2.0 s |
| 1.6 s, as after a split vote | 2.9 to 3.0 s |

In the seed that was read, 1.44 s passed until the election. The simulator's etcd loses a call for a whole second, where the real client hedges, so the first row is too gloomy. A guest that had lost a seat too then waited 400 ms for it, which keeps a lying seat from hiding an input. No epoch can be given without etcd, so a long election there breaks the 2 s whatever the controller does. Nothing was changed.

**K84, a lost zone.** `sim.open-bug.zone-lost-with-less-cpu` shows it. [The queue of repairs](../the-queue-of-repairs.md) has what was tried. Nothing was added.

**K87, a broken host as the only learner.** `OneLiar.OpenBugPausesALargerGuestForLongerThanPromisedAsItsLearner` shows it. A liar can say and fetch all that an honest learner would, until the moment when that one would be ready. With no room for a rival, the next build can begin only then. So the pause is two builds, unless honest learners are given up too. Nothing was changed.

**K90, long pauses that were never traced.** [A learner asked a frozen host for its module first](learner-asks-the-frozen-host-first.md), which added 250 ms. That would fit the 2.17 s after a frozen machine, but it is a guess. There is no test but the long checks.
