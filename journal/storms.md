# Storms

## The problem

On ten machines, half as much load again for 12 s filled the network. In one run the controller then made 294 changes of gateway and about 400 rebuilds, and the cluster never recovered.
In later runs with no overload at all, 72 to 350 healthy replicas were replaced in ten minutes, on machines that dropped off the network for a second or so about once a minute.

We have no logs of those runs here, so the causes come from reading the code, and from two benchmarks that imitate the runs on one machine.

| what took a live node for a dead one | now |
| --- | --- |
| A gateway was silent for 0.7 s. A packet that is lost twice costs 0.62 s, and a heartbeat's period is 0.1. | In a storm it has 1.6 s, unless its whole machine is silent. |
| A gateway was 2 s behind etcd, which every move makes busier. | In a storm it keeps its guests. The leader sends it their records anyway. |
| A gateway called two hosts down that were only overloaded, and was blamed for it. | Not in a storm, if one of them is strained. |
| A seat fell 2 s behind. The old storm rule held back only *slow* seats, so it put the builds off until all were urgent. | In a storm it is left to catch up, if its host is strained. |
| A seat that had been down was swapped even if it voted again before its learner did. | The learner is given up. |
| A new leader did not know why a learner had been added, and promoted it. | It gives up any learner whose seat does well. |
| A seat was swapped 0.75 s after it stopped. | At 1.6 s. |
| A gateway that came back was filled up 5 s later, whatever went on. | Nothing is balanced until the storm has cleared. |

A gateway that a host has told of a later epoch is still replaced at once. It cannot serve, so there is nothing to wait for.

Since then, [a seat for which inputs wait no longer sits out a storm](bugs/a-storm-left-guests-paused.md).

## One storm

There were three verdicts: a storm for all, a storm for one tenant, and "many are silent". There is now one, with [four phases](../docs/placement.md#storms).
The failure detector still gives gateways longer when most fall silent together. That is about the controller's own hearing, and a controller that does not lead needs it too.

**Whose word makes one.** A tenant's own accusations used to make a storm for that tenant. So a few guests that were slow on purpose let it keep a slow seat for ever, and one neighbour then decides that guest's slips.
But a cluster with one tenant can be overloaded too. So nodes now measure themselves, and one tenant is believed only of a host that shows strain. Two tenants together can still make a storm, as before.
It holds back slow seats for 30 s. It cannot keep a guest paused, since that takes strain on the host itself.

We considered going by strain alone, and did not build it. Any busy test machine would be in a storm for good, and nothing would ever be drained.

**A storm must end.** If three machines stay starved, waiting helps nobody. After 30 s one seat a second is repaired.

## What we got wrong

- **Even starvation moves nothing.** Our first benchmark put 30 hosts and 10 gateways on one core, and the old code made no move at all. A seat is slow only against the other two, and the kernel is fair.
  A full network is not fair. So the benchmark now also stops nodes at random, for 0.2, 0.6 or 1.2 s.
- **A gateway that is cut off makes its own storm,** since it calls many hosts down. Our first rule then let it keep its guests for 30 s. A test of failover caught that.
- **Silence of 1.5 s is not death.** With that rule, 97 replicas were still begun and 18 replaced. A process that dies on a live machine closes its link. So in a storm, a silent host whose machine is heard has 2.5 s.
- **Nor is a gateway's silence of 1.4 s,** which was our first limit. In one run two gateways outlasted it, and 13 guests moved. A packet that is lost three times would outlast it too.

## Measured

`benchmarks/cluster/run flood-and-recover` and `hiccups --seconds 48`, with 60 guests and 3,000 requests/s on ten pretended machines. Each ran once, on eight cores each of a machine whose load was about 100 on 32 cores.

| | changes of gateway | replicas begun | replicas replaced |
| --- | --- | --- | --- |
| flood, b2ba805 | 116 | 334 | 135 |
| flood, now | 0 | 0 | 0 |
| six hiccups of one or two machines' hosts, b2ba805 | 0 | 167 | 161 |
| six hiccups, now | 0 | 82 | 0 |

The flood stops nodes for 1.2 s at most, and its last run came after both limits above had been raised. Longer stalls still move guests and replicas.

**None of this has been run on separate machines.**

## What the 2 s still force

TCP sends a lost packet again after 0.2, 0.6, 1.4 and 3 s. So an outage of up to 1.4 s ends before a seat is swapped, and a longer one looks like 3 s and costs the seats.
The price of waiting is that a guest has only two timely seats for 1.6 s, where it was 0.75, or for 3 s if the third stays only a little behind.

A machine that is silent for 0.7 s still loses its gateway's guests. A new gateway needs all three seats before it delivers. So if one of those is silent too, the guest is paused, and the first replica that is ready gets the seat.

## A dead host beside a slow one

We had reckoned that a silent host costs its guests nothing until its seat is down, after 2 s. That holds only while the other two are on time, and in a storm they often are not. If one is late, the median needs the silent one's proposal, and inputs wait from the first moment.
A test with real processes showed it: five hosts' disks took 400 ms, and then others were stopped.

So a gateway now calls a guest paused when an input has waited 0.9 s for its median. A seat of that guest whose host's heartbeat is late is replaced even in a storm, and the swap does not wait for it to recover.

| the audit's longest pause, ms | before, one run | now, three runs |
| --- | --- | --- |
| a host is killed | 795 | 797 to 809 |
| a host is stopped, on a live machine | 3,154 | 1,531 to 1,554 |
| all hosts of a machine are stopped | 2,753 | 1,531 to 1,563 |
| and the guests' gateway with them | 774 | 617 to 631 |

The last row leaves out the time for which the guests had no gateway.

**It has a price.** A stall of 1.2 s cannot be told from death in time. On four cores, `flood-and-recover` began no replica before this change, and began 54 and 60 in two runs after it, of which 11 and 25 took a seat. No guest changed gateway, and the cluster recovered. We chose the promise.

## A starved gateway

The guests of a gateway whose machine lost a core or two owed their whole budget within ten minutes. Their slips cannot be the measure, since a tenant can slip at will. So the gateway counts how often its own timer is a tick late.
An empty gateway has no ticks to miss and would seem cured at once, so the verdict stands for ten minutes. Guests leave only while it still misses, so one that was merely overloaded keeps some.

With one of three gateways stopped for 30 ms three times a second, its four guests left after 12, 13, 14 and 15 s.

## A hot host

Which replica should leave? If any may, a tenant heats a host to drive its neighbour about. If the busiest does, it heats the host to have its own drawn again. We move the busiest, and charge its tenant a draw.
A neighbour that is the busiest can still be moved by heat that is not its own, but whoever can do that could already make its seat late.
The thresholds of 0.6 and 0.85 are guesses that no run has tuned. Only a unit test has shown such a move: a real host that shared a core with busy loops either stayed under 0.85, or its seats were replaced first as slow or late.

## What ten real machines added

Four times the load for 15 s made no storm for 13 s, and then only for moments. No seat was slow, since all were equally behind, and no node was short of CPU. Yet all 200 guests were on rungs. 26 guests were moved to balance gateways, and 123 seats were replaced as late, 82 of them after all was calm.

So guests that are on rungs together now make a storm as well. And a seat is late only if it misses the deadline with the guest's rung added: before that it can decide no slip.
