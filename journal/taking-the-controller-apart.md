# Taking the controller apart

## The problem

Each fault that we had met had left a patch in the controller. At 1633007 it had 47 named durations in 17 files. Five places decided whether a host
was bad. Three rules said what a gateway's share was, and one replacement could search the fleet nine times. No decision could be tested without controllers, gateways and an etcd
around it. [One tenant's hold on the others](whose-word-counts.md) had lain in eight places, and we found them only by reading everything.

## Options

We built the third, and ruled out the others by argument.

1. **One function from the whole cluster to a list of actions.** Each learner takes a slot and three pairs of hosts, which the next decision must see. The function would need its own copy
   of the fleet, and a report about one guest would cost a look at all 2,000.
2. **Copy what a decision needs into a value.** It is the plainest input, but the search for a host needs all the hosts.
3. **One action for one guest, from a read-only view.** An `Observation` is the time and six constant references. A reconciler applies each action before it asks for the next.

Orphans are the exception. They are placed all at once, against a forecast of the gateways' loads, which is small.

## What came of it

- **Health** is the only judge. The failure detector only says what it has heard.
- **One search.** The nine searches were three levels of suspicion times three of dislike for a machine. They are now one number for each host, and one pass that stops at the first host with a zero.
- **One share**: an equal part of what some gateways carry. The three rules were three distances from it, and stand side by side in `gateway_share.h`.
- **One table** of 38 durations, each with its reason. Just before, there were 48 in their place. We merged only those with the same value and the same reason: the 5 s that a gateway must stay,
  may be awaited, or may be too busy are one `kSettlingTime`. More could go if behaviour might change. The windows of 200 and 500 ms for accusations are the first that we would try.

One thing was changed on purpose: a busy gateway no longer sheds a guest to a gateway on the machine of one of its seats. We meant to do the same when a new gateway is filled up, and did not.
Who is drawn [must not depend on seats](sharing-guests-among-gateways.md), since a neighbour can make a seat move.

## Knowing that nothing else changed

The simulator's fingerprint covers every event and its instant, so we kept even the order in which random numbers are drawn, and compared the two controllers seed by seed.

All unit tests and 2,000 seeds passed at the first try, and yet 6 seeds of 1,000 differed. The new code took a report that asks for a swap as one more accusation of the host that was leaving.
That kept the host out for some milliseconds longer, and another was chosen. No check would have shown it.

With that mended, 9,998 seeds of 10,000 are the same to the bit. In the other two, a leader swapped a seat on a report that had waited for it, and a later replacement went to another host. The older code
accused the leaver there, which it had begun to do only with the change for tenants.

The longest pause of a batch in each run, in simulated ms, over 150 seeds. The two sides also differ in how a gateway judges a learner, and their seeds are different runs.

| story | at 1633007: median, worst | now |
| --- | --- | --- |
| a host is lost | 0, 86 | 0, 62 |
| and its learner stalls | 171, 686 | 215, 647 |
| and three learners cannot be reached | 1,659, 1,767 | 1,241, 1,297 |

## What it costs

One round of the policies, with 600 hosts on 60 machines and 2,000 guests of as many tenants. A round is made every 25 ms. These are the best of 20, on a busy machine.

| | guests in trouble | ms |
| --- | --- | --- |
| at rest | 0 | under 0.01 |
| one slow host | 10 | 0.01 |
| 30 dead hosts | 288 | 0.35 |
| the same, and no slot is free | 288 | 0.45 |
| 100 slow hosts | 834 | 1.1 |
| all hosts slow | 2,000 | 5.9 |

Placing the 667 guests of a dead gateway took 3 to 9 ms.
