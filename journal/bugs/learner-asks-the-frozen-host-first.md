# A learner asked the frozen host for its module

Test: `cluster.host_faults.AStormRages`

Found by: a model, after one failure of that test on a busy machine.

**How it showed.** A host freezes while another seat needs 400 ms for a sync. Delivery paused for 1.95 to 2.00 s.

**Cause.** By a log of the gateway's view, three waits lay in a row:

| ms | wait |
| --- | --- |
| 910 | until the guest counts as held up, and the learner is named |
| 270 | for the module: the leader named the frozen host as the first source, which has a head start of 250 ms |
| 760 | for the slow seat to note the swap: the rest of one sync, and the whole of the next |

**Mend.** The leader names hosts whose heartbeat is overdue last. The pause is now 1.55 to 1.57 s (four runs). On a machine at a load of 80, 15 of 18 runs gave 1.54 to 1.61 s, and the longest 1.84 s. By the table, the worst phase of the syncs gives 1.75 s. The notice cannot be given sooner: [a rebuild](../rebuilding-from-the-disks.md) would misread it.

**Test.** `ModulesOnHosts.ALearnerDoesNotBeginWithTheFrozenHostThatItReplaces`

**Cost.** None.
