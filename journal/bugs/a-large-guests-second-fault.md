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

## Mended: a second loss

**Cause.** When a host is really lost, the guest has three replicas left. A second loss needed a whole copy, less whatever the next standby had fetched at a quarter of the budget.

| option | why not, or why |
| --- | --- |
| Build the next standby at full speed | Done, but it is not enough: 500 MiB take 2.5 s at the default 200 MiB/s, and the second loss may come at once. |
| Let a newcomer propose before it has the state | Each output would wait for the slower of two hosts. See [a fourth replica](../a-fourth-replica.md#options). |
| A second standby that is placed like the first | Every search, quota and refusal would have to know of it, and it would take ten pairs of hosts from guests that have no standby yet. |
| **A second standby that no search sees** | Chosen. It is [a reserve](../../docs/placement.md#four-replicas). |

**Mend.** A guest of 128 MiB or more has a reserve. The leader keeps reserves apart from the fleet in which it seeks hosts. Before it writes any change to a guest, it gives up each reserve that the change would put in breach of a rule or a budget.
So the placement rule holds at every revision of etcd, and nothing is ever refused for a reserve. A gateway has a fifth slot for it.

An unhurried transfer now has its whole share after its first 32 MiB. Its weight is still an eighth of an urgent one's, so a paused guest gets what it got.

The scripts' second pauses are now under 0.1 s. The first of them passed in four runs of five. The other run shared its cores with a build, had no reserve ready at the second loss, and paused for 2.8 s. We did not keep its log.

**Tests.** `Reserves.*`, `TransferBudget.GivesTheRestOfALargeSnapshot*`, `test_a_very_large_guest_loses_two_hosts_in_a_row`, `sim.large-guest-loses-two` and `sim.huge*`.
The story's guest, whose new replica takes 4 s, now declares 128 MiB where it declared 16. Its faults and its limit are the same.

**Cost.** A quarter more CPU and memory for such a guest, where hosts have them to spare. While a standby is built, its two machines use their whole budget for transfers. One field more in an assignment and one in a report, in format 3.

## Mended: a seat that diverges while the standby is down

**Cause.** A seat that is rebuilt in place is replaced after 0.1 s if a standby is ready. Only the first standby was looked at, so with that one down the guest waited for the rebuild, beside a ready reserve.
A tester saw it with a guest of 130 MiB, whose rebuild took only 0.3 s. That time grows with the guest.

**Mend.** A ready reserve counts too. **Test.** A row of `ReplacementPolicy.CallsAReadyStandbyForASeatThatIsBeingRebuiltInPlace`. **Cost.** The reserve is used up, as the standby would be.

## Mended: the second loss of a smaller guest that is slow to build

**Cause.** Only a guest's size gave it a reserve. A busy one of 118 MiB, whose new replica also has work to repeat, paused for up to 2.7 s at its second loss.

**Mend.** A guest that has a standby for its work has a reserve too. So has one that has a standby for its size, once the leader has seen a standby take over a second to build, for whatever reason.

**Tests.** `sim.middling-guest-loses-two`, which is the story `large-guest-loses-two` as it was before there were reserves, and `Reserves.ComeForASmallerGuest*`.

**Cost.** A quarter more CPU and memory for such a guest, where hosts have them to spare. One slow build is enough for that. The reserve is begun before that standby is ready, and may share its supplier's budget.

## Open: a third loss, or a full cluster

No number of standbys outlasts hosts that fail faster than a copy takes. A third loss within 0.5 s and a second for each 200 MiB still costs the rest of that copy, and so does a second where there is no room for a reserve.
`sim.open-bug.large-guest-loses-three` shows it, and is expected to fail.
