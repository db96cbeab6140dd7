# A brief twin silenced a host for good

Script: `brief-twin-silences-a-host-for-good`

Found by: a model's outside check of release 0.3.0.

**How it showed.** A second process ran for some seconds under a host's id. The first then stayed alive and out of the cluster, logged nothing, and left its guest paused.

**Cause.** A process never takes its record back from a successor, which is safe. But nothing followed from finding one.

**Fix.** A host or gateway that finds another process in its record names that process and exits, so that its unit starts it again. One that is already leaving finishes that first. Controllers and archivers write their records again by themselves.

**Test.** `AProcessMustEndOnceAnotherHasTakenItsId`, `cluster.leaving`

**Cost.** Two processes with one id that are both restarted now displace each other in turn, and each says so. Before, the later one won in silence. A model's check of this fix saw 20 to 26 exits in 30 s, with right answers and no pause of over 0.5 s. That is open, with the test `OpenBugTwoThatAreRestartedDoNotDisplaceEachOtherInTurn`. To exit only once the successor is down, a node needs that fact in the leader's `Echo`. Refusing the newcomer would need the leader's word on whether the old one lives, and would delay every restart after a loss of power.
