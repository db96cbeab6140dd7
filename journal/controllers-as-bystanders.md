# Controllers as bystanders, and a fixed deadline

Tests: `WithBystanders` and `Bystanders` in `unit.gateway`, `ClusterTiming` in `unit.controller`, `sim.common-stalls` and `cluster.bystanders`.

## The problem

On noisy machines the schedule made most of the tail. On 42 hosts of separate virtual machines, the measured deadline reached its ceiling of 76 ms in 8 s. A typical reply was voted 6.6 ms after its tick, and then held for 69.5.
The worst guests were behind gateways whose own stalls were charged to them. [Hosts as bystanders](bystanders.md) had been broken by a tenant on a third of them.

## Who can be a bystander

The waits are not metered, so whoever can slow the bystanders can signal to every guest.

| candidate | why, or why not |
| --- | --- |
| The gateway's own clock and disk | They need no messages. But they do not see its network, and its disk says nothing of hosts elsewhere. |
| Archivers | One tenant's large bodies load a whole set at once, and they replay tenants' code. They should also be far away. |
| Hosts with no slots | They work, but are new nodes. No cluster that exists has any. |
| A controller's own loop | Tenants load it through the API, so they could delay every reply. |
| **A thread of its own in each controller** | Built. Every cluster has the process, and the threat already trusts it. |

The quickest answer counts, and not the median. So one slow or lost bystander delays nothing, and a sender must slow them all.
The leader lists only controllers whose machines have no host, gateway or archiver, and lists two or more, or none.

Asking only when a seat is late would be nearly free. But a host would then choose whether a stall is waited out, so the roll is called for every tick with inputs.

## What the attacker found

Someone else attacked the first commit. One host, amid random stalls of the bystanders, changed no reply in 40 seeds. The rest broke:

| finding | what changed |
| --- | --- |
| `tercet up` had its controller sync on the hosts' disk. A neighbour that made syncs take up to 8 ms, so that every seat was on time, **passed 128 bits in 49 s with no slip**. Without bystanders it got nothing. On real processes it got 45 bits in 26 s, against 8. | `--shared-disk` is off by default. |
| A lone bystander that stood for 400 ms in each 500 took the p50 from 22 ms to 203. | Two must be in touch. |
| A gateway or archiver on a controller's machine is loaded by tenants. | Such a controller does not count. |
| A gateway that was behind with its reading took an unread answer for a late one. | It reads its links first. |
| `tercet fleet` replaced a measured deadline with 25 ms. | Only a new fleet gets that. |

We see no safe way to hide the stalls of a disk that tenants share. Excusing only the steps that are late anyway keeps the bound if each count of one is still charged. That halves the price, which is too little for five such counts a minute.

## Results

The simulator, for an hour. The first row is from the manual of the time, and its story had no noise on the hosts that the guest did not use.

| `noisy-machines`, eight seeds | p50, ms | replies over 0.5 s |
| --- | --- | --- |
| Before, with a measured deadline of 76 ms | about 335 | 5.5% on average, and 32% at worst |
| No bystanders, 25 ms | 285 to 289, and once 539 | 31% on average, from 0.6 to 66% |
| The same, but 76 ms for a guest that waits 256 | 334 to 336 | 2.8% on average, and 11% at worst |
| Bystanders, 12 ms, three seats | 150 to 181 | under 0.1% |
| The same, with room for a fourth | 87 to 89 | under 0.1% |

The second row was worse in the tail than the first. These machines need a wait of about 330 ms, and the ladder has none between 256 and 512. The old deadline happened to supply it. So with no bystanders, a guest that its debt has put on 256 ms now has its batches judged 76 ms after their tick. That follows from the charges and the requests, so it tells nothing.

Three seats cannot reach 100 ms in this story. Two of three hosts stall together for over *W* ms about `375 / W³` times a second. At 64 ms that is five times an hour, and the meter pays for two or three.

The time for the backlog matters most. With at most 16 ms, the p50 over ten minutes was 275 to 280. With 64 it was 89 to 96. After a stall of over 25 ms the offers have lapsed, so the seats need another tick and round trip for the decisions.

In `common-stalls`, three seeds of three minutes had a p50 of 16 or 17 ms, a p99 of 20 or 21, and no slip.

On 127 virtual machines, 140 guests took 5,000 requests a second each. These are single runs of 30 s, and the stolen CPU drifted between them.

| | p50, ms | the median guest's p99 | the 90th percentile guest's | guests that the meter delayed |
| --- | --- | --- | --- | --- |
| No bystanders, 25 ms | 52 | 168 | 2,693 | 97 |
| Bystanders, 25 ms | 36 | 71 | 320 | 64 |
| Bystanders, 12 ms | 32 | 117 | 308 | 112 |
| `--release at-once` | 18 | 37 | 222 | |

An inventory with bystanders still gets 12 ms, since 25 would rule out a p99 of 25 on any machines.

`churn` on one machine of 32 cores, three alternate runs of 35 s, with under 0.14 cores stolen. The disk was calm, and the deadline stayed at 12 ms in every run. **So this says nothing of a disk that stalls often.**

| | before | no bystanders | `--shared-disk` |
| --- | --- | --- | --- |
| p99, ms | 22.3, 22.3, 22.4 | 22.0, 22.1, 22.2 | 22.2, 23.2, 22.1 |
| slips | 78, 146, 48 | 7, 57, 108 | 5, 1, 6 |
| replies per CPU-second | 1,428, 1,445, 1,336 | 1,681, 1,543, 1,540 | 1,547, 1,355, 1,641 |

The runs differ by more than the bystander can cost, so they do not measure that.

## The long grace

A grace that is always 2 s removes the four exceptions of the short one, and the meter's question about medians. With the choice of deadline gone too, the bound falls from 147 bits and 84 an hour to 121 and 47.
`key-by-the-prices` now uses every rung from its first symbol, since no late median is charged. It gets 97 to 107 bits in 20 fresh seeds, against 97 to 109. `key-on-any-rung` gets 75 to 96, against 64 to 102. `key-in-silent-steps` gets 48 to 62 as before, but misread a digit in seed 920007 and stopped at 19. Those ran with a bystander.
With none, 20 more seeds got 96 to 108, 60 to 98 and 48 to 57. The last two had at first gone deaf, at 36 to 73 and under 20, until they were taught the 76 ms of a deep debt.

A slow seat's proposals no longer drift, so the live page shows its lag instead.

## What stands in the way

- **One bad machine.** On the virtual machines, a guest with one seat on a machine that lost half its CPU owed 46 to 56 bits after 30 s. With one seat always late, each hiccup of another is charged. Bystanders cannot see that. Moving the seat sooner would mend it.
- **Starts.** `key-by-starts` still passes a key, and we built nothing. Serving only at times 2.5 s apart would leave one bit for each of 85 starts an hour, and the story would go deaf. But a guest is listed, and its clock is set, when two hosts have its module. One host can move that between the other two hosts' times, which a tenant can spread with a large module. A second grid for that moment allows 170 bits, so late starts would also have to be charged. Every start that missed half a second would take three or more.
