# Why the fleet replaced healthy replicas

[The whole fleet](the-whole-fleet.md) missed three aims that concern repairs. 97 replicas left hosts that had been given no fault, where 60 may. One guest paused for 2.34 s. And after a lost zone, four guests gave no reply for 44 to 71 s.
The committed summaries could not say why. The controllers' logs and each machine's samples of CPU could.

## The replacements

The logs show 96 in the five minutes, with the reason for each.

| reason | replaced | of those, on a machine that had lost a core or more to its hypervisor over the 20 s before |
| --- | --- | --- |
| Late against its peers | 46 | 28 |
| Slow | 27 | 1 |
| A second move, to use a third zone again | 16 | 2 |
| On a hot host | 7 | 7 |

- **Late and hot.** One machine, which was losing two to three of its seven cores as the run began, accounts for 32 of the 96. Leaving it was right: while one seat is late, each of the other hosts can decide a slip. We changed nothing, and the count will stay high on such machines.
- **Slow.** Most were on four single hosts, in two episodes of some seconds. Their CPU was as usual, and their machines' other hosts kept up. Nothing was recorded of their disks or of lost packets, so **the cause is not known**.
- **Zones.** In 13 of the 16, a standby in the wrong zone had taken a seat, and a healthy seat then had to move. Four seats should have ended that, since the next standby goes to the empty zone. But the search for such moves did not wait for it: it named a learner, which threw the standby's build away and moved a healthy seat. It now leaves a guest alone while its seats are changing (`FourSeats.ALostOneIsBuiltAgainBeforeAnySeatMovesForAZone`).

So the mend removes at most 13 of 96, by reasoning. A move might still begin in the moment between a retirement and the next standby. We could not show that in a test, and left it. We also considered a longer wait before a slow seat is swapped, 10 s for 3. It would not have kept those that fell 1.6 s behind, and it leaves a guest's timing to one host for longer.

A later run of 60 hosts with that mend replaced no healthy replica in 200 s without faults, and 31 of 600 with them. Nearly all were moves back to a zone whose lost machine had returned. Without that machine the zone had 12 hosts, and so only 216 pairs with a zone of 18, for 200 guests. Many seats therefore had to go elsewhere first. The whole fleet has no such shortage.

## The pause of 2.34 s

It had nothing to do with a lost machine. The guest had 23 MiB, and one of its seats was on one of those four hosts.

| second | |
| --- | --- |
| 137.05 | The seat is slow, and a learner is added. |
| 137.94, 138.66, 139.20 | Each learner is given up for the next. |
| about 139.0 | The seat is 2 s behind, so the guest pauses. |
| 141.35 | The fourth learner, which gets twice the time, takes the seat. |

Of the run's 22 learners that were given up for another, 21 fell in those 13 s, and all were for slow seats. This guest's other two hosts were called slow within the next seconds too. So we take it that the suppliers were slow, and not the learners. The third was given up after 0.54 s, so it may have been called down and not stalled; that rule is unchanged.

| option | verdict |
| --- | --- |
| More time for every learner | A starved learner would then cost a paused guest more than 2 s (`learner-starves`). |
| Keep the second learner, once the first has stalled | It would have been a second old when the guest paused, and might still have been given up. |
| **Keep a stalled learner for 2 s, while its seat is only slow and its guest serves** | Chosen. If it is still stalled when the guest pauses, the next has as long as after a crash. |

The cost is that a learner whose own host is at fault now uses up the 2 s before the pause. The story `slow-suppliers` holds each learner's suppliers back for 1.5 s. It paused for over 2 s in 22 of 30 seeds before, and in none of 100 after.

## The four silent guests

All four owed the leak meter 81 bits and were on its top rung, so they replied later than their clients waited. One had no node in the lost zone, and never paused. The others' pauses were 0.5, 10 and 15 s. The repair was not the cause.

## A large guest's second loss

`second-loss-pauses-a-large-guest` kills a second host as soon as the first has been retired. The guest of 500 MiB then gave no reply for 3.02 s, in one run on a busy machine. Its new host may receive 200 MiB/s, so no order of builds can take under 2.5 s, and the standby is already begun at once and made urgent.
Only a fifth replica, or breaking `--transfer-mib`, would meet 2 s. The first needs a new state of the assignment, and ten pairs of hosts for each such guest. The second takes the network from the logs of the machine's other guests. We built neither, and `sim.open-bug.large-guest-loses-two` stays.

## The counts of release 0.4.0

**`everyday-kill` rebuilt one replica of a guest that the fault had not touched.** We took it for a misjudged seat, and it is not. In five runs the leader called no healthy seat slow or late. Three runs had one such rebuild, and each was a move to keep tenants apart.
The cluster is crowded, so some guests start where a rule for tenants has to yield, and the repairs add more. The killed host comes back empty after 4 s, and the leader then restores the rule, as the manual promises. We kept that, and the benchmark now counts such moves apart.

**The fleet replaced 79 of 1,500 with no fault.** Its summary has the reasons: 66 were late, 2 slow, 1 moved for a zone, and 10 were not logged. With `--release at-once`, where no seat is judged late, it replaced 4.
Of its 75 machines of hosts, ten lost a core or more of their six to the hypervisor. The median guest that had a seat replaced owed 24 bits, and the median other guest none. So most of those seats were costing their guests something, and leaving them was right.
We changed only that [stalls which have ceased](bugs/stalls-replaced-healthy-replicas.md) no longer count, and have not measured that on the fleet. To leave a late seat alone until its guest owes 16 bits would have spared at most 27 of those 76 guests. We did not build it, since the guest would first have to pay for what the gateway already knows.
