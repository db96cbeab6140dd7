# Forty-one seeds that failed

[A sweep with four seats](the-fourth-seat.md) failed in 41 of 53,159 seeds. Forty were mistakes of the simulator, and one was a bug in the host.

## A seat waited for a module that nobody had

Seed 1031541 of `--large --zones --story melee` left a guest paused for good. A host restarted with a rotted module, just after an upgrade had taken over, and before it had heard so. It asked for the old module and got none, since the guest no longer needed that.
It then heard of the new revision. But it took one up only while it had a running replica, and it could build no replica, even from a new snapshot, without the old module. With a spare host the seat would simply have been replaced.

A host that has not loaded its module when a later revision comes now loads the new one instead, as it would after a restart. A download in progress is dropped, because its import is bound to the old settings, and the gateway orders it again.
The story `upgrade-lost-module` failed in 9 of 30 seeds before, and in none of 100 after.

## A later seed: a reset forgot a slow seat

Fresh seeds then found 8101060 of `--large --zones`, where a seat voted before it had what was answered while it was away. After a planned move, a seat that has yet to join the new gateway is presumed to vote, and so is one whose link has just been reset. With three seats the two cannot meet. With four, the second presumption overwrote the first.
So the guest paused although three of its seats were alive, and the forgotten seat was later admitted by its old target. Nothing was lost. The presumptions now add up, and end at the earlier of their limits (`four-seats-lose-a-host-in-a-move`).

## The simulator's own mistakes

| seeds | cause | now |
| --- | --- | --- |
| 39 never started | Five hosts on four machines were dealt to zones as 3, 1 and 1. Two guests would then share both lone hosts, so the second was rightly refused. | Each machine joins the zone that has the fewest hosts. |
| 1022475 of `--large` failed the control of `noisy-neighbour` | The slow hosts did move a median, from 605 to 640 ms. But the guest was busy until 641, and in later rounds its rung left time for them. | All three runs begin with one more round of noise, which finds the guest idle. At first that round still had background traffic, and 9304979 failed in the same way. |
| About one in 100,000, [seen earlier](a-last-sweep.md) | The order to undo a drain was lost, in a cluster that needs every host. | It is repeated 5 s after the healing, only if the other hosts are too few for the placement rule. |
| 6401902 of `--zones`, in `slow-request` | A reserve won its race from another zone, since the lost seat's had no second host. The move back to three zones was counted as a needless learner. | One such move is allowed, only after such a race. |
| A sixth of `many-tenants --large --zones` | The check compared lists of hosts in order, and the status names a fourth seat last. | It compares them in any order. |

## Three older suspicions

- **`tercet drain` after a loss of etcd.** Shown on real processes: it said that a host with a guest's replica had none, and could be stopped. It now fails if the host is missing from the status, or is no longer draining (`test_a_drain_does_not_take_the_loss_for_an_empty_host`).
- **`recover --force` in a half-upgraded cluster.** It needs the gateway's word that it is stranded, which format 2 could not carry. The oldest format that runs is now 3, which has that field, and `TwoSeatsLost.*` run in it too. No cluster of two releases was tried.
- **A flood on slow disks that paused a guest for 17 s.** We could not trace it. Its seed, 20060192, passes at the commit that recorded it, and with that commit's change undone. So we aimed at the case instead. `flood-on-slow-disks` loses a seat amid 25 MB of requests, on the slowest disks that `flood` draws. It passed 200 seeds, of which the 100 with no further fault allow no pause over 2 s. `flood` itself passed 300.

## Cost

A seed takes 60 to 80 ms on a busy machine. A profile had no function over 5%, so we left it.
