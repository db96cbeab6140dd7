# What the simulator found

The simulator runs the real hosts, gateways and controllers, not a model of them. A model had already
shaped the recovery rules, one at a time. Every bug below lies between two rules, or in code that a model
would have left out. None gave a wrong answer: each cost time, several of them for ever.

## Choices

**Look at the disks.** A client's history shows an early acknowledgement only if the right machines then
lose power. Each request carries a random token, so at each acknowledgement we simply search the synced
bytes of the seats' disks for it. "Acknowledge on one log" then fails on seed 1, and "skip the fsync" on seed 0.

**The guest writes its own history**, and hands it over at the end. So no search for a linearization is
needed, and requests with an unknown outcome are checked too.

**Spend events near faults.** Steady load at a tick of 2 ms would make a seed take seconds. Traffic comes in
clumps just before each fault, and is thin otherwise. A seed takes about 20 ms. About a fifth of that was loading the
guest's module on every host, so the guest does without `malloc`: 4 KB, down from 13 KB.

**A clean run is a reason for suspicion.** After the first fixes, 9,999 of 10,000 seeds passed, and the other
was the checker's fault. But the probes showed that only 7 of about 4,000 seeds had ever truncated a log. We added
faults that come every few milliseconds, and one that strands a gateway's last entries on one seat. Then 186 of
10,000 did, and the third bug below appeared. Seeds are of the commit that failed, and mean nothing later.

## Bugs in the system

| counter-example | how often | fix |
| --- | --- | --- |
| During a swap, a staying seat and the newcomer send an output. That is not a majority of the old seats, so it waits. The swap ends and it is one, but nobody counts again. The client waits for the third seat, which is paused. | among about 70 audit complaints in the first 4,000 seeds | Count again when the seats change. |
| A gateway can send but not receive. Its heartbeats arrive, so it keeps its guests. | 5 of 4,000 | A node that hears no answers stops sending. |
| One disk is wiped. A second seat has lagged, and has just replaced its log with a snapshot. The gateway dies. Two logs are empty, so recovery waits for ever, with only one disk lost. | seed 1103 | See below. |
| A node drops its link to the controller and makes another. The old link's greeting arrives last, and then its close. The node is "down" for ever, while its heartbeats are answered. | 4 of 30,000 | Follow the link that carries heartbeats. |
| A host is forgotten, and a second restarts. Recovery needs all three seats, and one will never answer. | 2 of 30,000 | A forgotten seat counts as an empty disk. |
| A guest that was never called has no checkpoint, so its memory has no hash to be compared with. | 9 of 1,500 flipped bits, after a test from outside had shown it | Any running brings a checkpoint. |
| A host's fetch of a module fails, and is given up because the guest has left. The host still believes that it is fetching, and never loads that module again. | 1 of 60,000 | Every request fetches. |
| After an outage of etcd, a restarted host sits out up to 16 s of its back-off. | seeds 2817 and 32936 | See [a fleet on one machine](a-fleet-on-one-machine.md). |
| A host that is cut off from etcd finds an upgrade in its log. Its first read of the module fails, and is given up because etcd has not told it of that module. The replica waits for good, and with no spare host so does the guest. | 1 of 100,000 | A fetch lasts as long as whoever asked for it. The story `upgrades-unheard` aims at this. |
| Two hosts are 40 ms away during a pause of 11 s. Each of 600 batches gets a late median, and all are charged when the pause ends. No rung could rise meanwhile to stop them, so the guest is suspended for an hour. | 1 of 100,000 | The guest is given no time in such a pause, and now cannot tell when in it an input came. So those are no slips. One slip for the whole pause would have been simpler, but a guest could still have read the medians from its timeouts and its backlog. |
| A host is forgotten while its guest is recovering. That frees its pairs, and a new guest takes the last that could have repaired the old one, which stays paused. | 1 of 300,000 | A deployment that would leave such a guest no replacement waits for it, and is then refused. |

### Empty is not the same as lost

The rule was: recover from all three seats if two have a log. Seed 1103 showed that an empty log need not
have lost anything. The obvious fix was to count a snapshot as a log. Working through it showed the opposite
hole, which was there already: a wiped disk that is half filled again has a log, and has lost something. With
two wiped disks that would have given a wrong answer. No seed found that, since a small log is refilled in one commit.

So a seat now records whether it is *whole*. An empty disk is not, until it reaches the index at which the
gateway's log ended when the filling began. A later snapshot keeps a seat whole. Recovery needs two whole seats.

## Bugs in the checks

Each of these failed a correct run. Each check was replaced, not dropped.

- The audit took any two identical copies for the second copy, also a newcomer's. It now counts by seats.
- It knew that a host had logged a batch only from its proposal, and a newcomer makes none. Hosts now record both.
- A decision reached one disk, which was then restored from an old copy. The next gateway decided that batch
  otherwise, and the following one alike. The audit took the second for a shared decision, and so held the first
  against the replica (1 of 40,000). Deliveries now name the epoch of their decision.
- It rounded the schedule of `--timing paper` to a tick, and inferred a gateway's schedule across a leap of its clock,
  and across a new epoch on the same gateway.
- It learnt a gateway's clock from when that sealed, and a starved gateway sealed 20 times over 2 ms late (1 of 100,000). The trace now says how late.
- It took a gateway's clock for true through 4 s without a batch, while the nemesis ran that clock 0.09% fast. It now allows for just the drift that was given.
- A rotten bit destroys data when the log is next opened, not when it flips.
- The placement check counted forgotten seats, and demanded three machines of a cluster that had two.
- One story gave a guest of 2 million instructions a second 17 s of work, and demanded replies in 20 s.
- One story expected a timer's output while a replica was down and a later input was waiting. No guest can run
  past an undecided batch. That limit is now in `docs/guarantees.md`.

## Where it stands

At `4d27c65`, 100,000 seeds passed in 37 CPU-minutes. They reached 35 of 37 probes. Not reached: a snapshot whose pages
pass their checksums and not its hash, and a seat that changes between its standing and the order to follow.
4,500 seeds of an earlier commit passed under the address and undefined-behaviour sanitizers.

All 17 planted bugs are caught. The late ones show how thin the cover of that rule is.

| planted bug | first seed to fail |
| --- | --- |
| acknowledge on one log | 3 |
| skip the log's fsync | 0 |
| decide from two different proposals | 3 |
| vote before catching up | 0 |
| accept an old epoch | 828 |
| run past the horizon | 34 |
| the minimum for the median | 3 |
| the maximum for the median | 3 |
| the anchor for the median | 3 |
| release on one copy | 0 |
| decide while a replica is down | 8 |
| trust a seat that has restarted | 5 |
| adopt the longest log, whatever its epoch | 3696 |
| swap seats without a joint quorum | 857 |
| keep a replica that ran unsaved entries | 120 |
| skip a snapshot's fsync | 3 |
| never look at memory that the guest does not read | 67 |

## After hosts were given identities

- **Seed 1041, and seed 89 of `etcd-lost`.** Hosts follow etcd through the leader, on a link that is silent while nothing changes. A leader that lost power and was elected again had the same address, so hosts kept the dead link, and never heard of a change that it had not lived to announce. A host now pings that link at each new term.
- **Seed 26386.** A rebuilt replica counted only if the log held the agreement on its snapshot. But a seat stores a snapshot when it hears of the agreement, and a blackout lost that entry before any disk had it. Two seats then fetched the only snapshot, and were refused, for ever.
  A checkpoint of an earlier epoch is now taken on trust until the next agreement. That is the moment at which the log itself is taken on trust.
- **Seed 80809 was the audit's mistake.** It took a batch for saved once two seats had proposed for it. One of the two was about to lose its seat, so the gateway rightly never called it saved, and released nothing of it. The audit now asks for both quorums there.
