# A large guest's second fault

Script: `second-pause-stalls-a-large-guest`, `second-loss-pauses-a-large-guest`, `second-failure-stalls-a-large-guest`. Found by: the audit of commit 9f02c04a.

**How it showed.** After each swap a large guest had no standby until the next was built. A second host that was paused then stalled it for 1.3 s, and one that was lost for 2.6 to 3.8 s.
In the simulator, a standby that was called while it was being built, and then starved, paused its guest for just over 2 s in 4% of seeds.

## Mended: a second pause

**Cause.** The seat that left had the whole state, and was discarded.

**Mend.** If its host was silent and has not closed its link, it becomes the standby, and has a second to come back. A seat whose host is slow but heard is still discarded.
So is one whose successor was itself such a leaver, or two bad hosts could pass a seat to and fro.

**Test.** `Standbys.AreMadeOfASeatThatWasSilentForAWhileButNotTwiceInARow`.

**Cost.** If the host is gone for good, the next standby is begun about 1.4 s later.

## Mended: a standby that starves

**Cause.** A called standby was given as much extra time as it had already worked, and was paid again for its last tenth of a second.

**Mend.** It gets neither if it has worked for under a second, since another host can repeat that within the pause.

**Tests.** `sim.large-learner-starves`, and a line of `CatchUp.*`. **Cost.** Up to a second of its work may be done twice.

## Open: a second loss

When a host is really lost, the guest has three replicas left. A second loss needs a whole copy, which takes 2.5 s for 500 MiB at the default 200 MiB/s, less whatever the next standby has already fetched.

Building that standby at full speed would shorten the window to a quarter. But it would not close it, and after a machine's loss those builds would take the budget from small guests that are paused.
Only a second standby closes it. That is a fifth replica: the gateway has four slots for a guest, an assignment has one extra, and the guest would use up ten pairs of hosts where it now uses six. It has not been built.

`sim.open-bug.large-guest-loses-two` shows it, and is expected to fail. A guest that has only just started is in the same position.
