# A fourth replica

## The problem

While a seat is down, its guest's inputs wait for a new replica, and we promise that this takes at most 2 s. The new replica fetched its snapshot only then. With a real machine destroyed, guests of 64 MiB paused for up to 2.75 s.
One host that was merely paused stalled a guest of 400 MiB for 4.35 s: its seat counts as down after 2 s, and its learner was not ready by then. So one neighbour could stop a guest, and a tenant may choose 512 MiB.

`benchmarks/cluster/run large-failover --kills 2` gives payments guests 300,000 keys each, and then kills or pauses one of their hosts at 2,000 requests/s. Loopback flatters a copy, so `--transfer-mib 200` holds it to the pace of a real network.
With `--machines 3` no host can stand by, so the guest has to be copied. The figures are the longest stall at a client, in ms, for each of two faults.
**The machine had a load of 70 to 100 on 32 cores, and the hosts' disks were in memory.**

| guest | fault | before, over loopback | copied at 200 MiB/s | with a standby |
| --- | --- | --- | --- | --- |
| 64 MiB | killed | 517, 520 | 1,029, 777 | 37, 21 |
| | paused | 16, 16 | 39, 15 | 35, 12 |
| 256 MiB | killed | 1,032, 1,035 | 1,800, 1,799 | 17, 26 |
| | paused | 16, 17 | 139, 26 | 46, 39 |
| 512 MiB | killed | 1,804, 1,799 | 3,358, 6,600 | 31, 35 |
| | paused | 521, 142 | 1,542, 1,544 | 34, 20 |

The stalls come in steps because replies wait for the schedule's next try. Nearly all of a pause is in proportion to the state: about 3 ms for each MiB over loopback, where the processors set the pace, and 5 ms at 200 MiB/s.
We did not find out why one copy took 6.6 s. And none of these includes the second that it takes to notice a machine that has vanished with both leaders.

## Options

Only the last was built. The others were ruled out on paper.

| option | why not, or why |
| --- | --- |
| Copy from both survivors | The receiver's network is the limit, and 550 MiB take it 1.4 to 2.8 s. Even loopback took 1.8 s. When a machine is lost, all the others are receiving at once. |
| Let the newcomer propose as soon as it has the log | The promise asks for three proposals, and a proposal needs no state. So this would end every pause at once, and cost nothing. But until the state had come, each output would wait for the slower of two hosts, and one neighbour would decide the guest's slips. We also promise that a newcomer catches up before it votes. |
| Keep a recent snapshot on a fourth host's disk | It still has to be read into memory. On our test machines a fresh page costs up to 12 us, which is 1.7 s for 550 MiB. |
| Keep that snapshot in memory, and send it each change | A guest that changes all its memory would send all of it every few seconds, for ever. It needs a second way to keep a replica up to date, and still has the log to repeat. |
| **A fourth replica that follows the log** | Chosen. It is a learner that has not been told whom it replaces, so the protocol gains one stage and one message. It is sent only what a seat is sent. |

The price is a third more CPU and memory for such a guest, a slot, and six pairs of hosts in place of three. So only large guests have one.
It replaces [the standbys that kept only a module](large-modules.md), with their leases and their preference in placement. Those also worked in a cluster of three machines, and this does not.

## Decisions within it

- **The standby is never admitted.** An admitted learner is heard when the gateway plans the guest's next entry, and its outputs are compared. A standby's reports go no further than its replicator.
  The simulator's `noisy-standby` demands the same history and the same answers, to the bit, however its host is slowed.
- **Becoming the learner starts a new session.** It must then run the whole log as it stands, like any newcomer, and no rule about catching up needed an exception. In the simulator the whole swap takes about 10 ms.
- **By measured size, and by raised limits.** A default guest may hold over 600 MiB, and nearly none does. So it gets a standby when two seats report a snapshot of 64 MiB. A guest that asked for more has one from the start, so that it can be refused if there is no room.
- **The log must outlast the copy.** The gateway kept 48 MiB for a laggard. A guest that logs 5 MiB/s fills that in the 11 s that a slow copy of 550 MiB takes, and the copy would begin again, for ever.
  It now keeps as much as the snapshot weighs, up to 256 MiB, and hurries the copy once half of that is used. Log that is kept for this no longer counts towards refusing requests.

## The budget

Six hosts share a machine, and they are separate, confined processes.

| option | why not, or why |
| --- | --- |
| A sixth of the budget for each host | A paused guest would get 33 MiB/s of an idle network. |
| A bucket in shared memory | A channel between hosts that are meant to share nothing. |
| Back off when delay rises | It needs tuning on real networks, and says nothing of the disk. |
| **Hosts tell the controller what they are transferring, and hear the sum for their machine** | Chosen. It is one message each way, and a host without a controller goes on by what it last heard. |

We have checked the rates, but not yet what they spare the neighbours: loopback has no queue to fill.

## What went wrong at first

- A standby was given up as soon as the controller missed its host. A controller that is cut off from half the cluster would have thrown away half of all standbys. It now takes the gateway's word too.
- The simulator put a new standby on the paused host that had just lost the seat, since that was the emptiest.
- After the loss of a machine, three new standbys went to one machine and shared its budget, and the guest that was next in line waited 11 s for its turn. A machine with no build under way is now preferred.

## Losing the worst machine

`large-machine-loss --kills 4 --outage 5 --transfer-mib 200` has ten guests of 64 MiB and two of 256 on 30 hosts, labelled as ten machines. It takes both leaders and the machine with most seats, killed and frozen in turn.
The longest stalls were 1,226, 879, 1,262 and 811 ms, on the same loaded machine. Where we read the log, the standbys had their seats 0.1 to 0.2 s after the next controller was elected.

## What is left

A guest has no standby from a failover until the next is built, which is about a second for every 50 MiB. A second loss in that time costs a copy. Guests under 64 MiB are still copied, so a small cluster that loses a machine with many of 60 MiB can miss the 2 s.
