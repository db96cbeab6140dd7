# The whole fleet, again

[The first run with the defaults](the-whole-fleet.md) missed most of its aims. This entry has the runs that followed the mends.

## A tenth: the questions, written before the run

One machine has no hypervisor that steals cores and no tunnels that stall, and those are what harmed the guests. So 60 hosts run on ten such machines, with eight gateways, three archivers and five generators, for about ten minutes.

1. Does the meter still delay honest guests there beyond what their clients wait?
2. Do fifty deployments at once depose the leader on a real network?
3. Does the probe finish beside a load, and do its controls leak?
4. Does the scripted loss of the leaders' machine come under load, and pause no guest for over 2 s?

It was cf314a74, at 100,000 requests a second, and took 25 core-hours.

| | no faults, 200 s | faults, 120 s | at once, 30 s |
| --- | --- | --- | --- |
| Wrong, doubled, forgotten | 0 | 0 | 0 |
| An untouched guest's p99: median, worst, ms | 59, 336 | 52, 166 | 34, 74 |
| Its metered bits an hour, median | 497 | 681 | |
| Untouched guests that the meter delayed | 111 of 208 | 19 of 58 | |
| Longest pause, s | 0 | 1.65 | 0 |
| Healthy replicas replaced, of about 600 | 0 | 31 | 0 |

1. **No client was harmed, and no guest passed rung 6.** But debts were still rising. The deadline settled at 19 to 21 ms, and its first 15 s at 12 ms put 71 guests in debt.
2. **Two bursts of fifty deployments caused no election.**
3. **The probe finished, and missed no symbol.** Its controls were decoded at 99 to 100%, and the real thing at 50% and 54%. It had missed up to 114 symbols of 200 because it asked the leader before each. Why its notes could not be collected is not known: it now sends a quarter as much, waits 90 s for them, and says why it failed.
4. **The leaders' machine was destroyed under load,** and the longest pause came from the power cut instead. Nine of the 31 healthy replicas moved to restore three zones, which ten machines cannot keep while one is off. The other 22 fit that pattern, but their log lines went with the machine.

**Our mistake.** A step that clears away leftover guests ran while two generators were still collecting replies. That cost the first run 64 timeouts and 5,452 unchecked replies.

## A second tenth: the questions, written before the run

Admission, the gateway's threads and the archive's feed have changed since. Before a hundred machines are spent on that code:

1. Does it still serve every request on slow machines, at 100,000 a second and at twice that?
2. What does a reply cost at 60 hosts, and what does a further one cost? The whole fleet is compared with the first figure, and the projection rests on the second.

It was 4ff9421f, and took 15 core-hours. The median guest's p99 was 48 ms at 100,000 a second. Sixty replicas were replaced as late: all those of the one machine that lost 0.7 cores to its hypervisor.
At twice the load the gateways gave first, at 25,000 requests a second each. Clients that accept a refusal got 2.8% of them. Clients that try again after 0.5 s made 10.5 million retries of 8.8 million requests, and 585 timed out.
That was the best test of [the mended generator](bugs/fifty-one-replies-counted-as-wrong.md): it settled all 585, checked every reply, and found none wrong.

## The whole fleet: the questions, written before the run

The tenths show that the mends work. These remain, since their causes grow with the fleet.

1. Is every one of 300 million replies right, now that all can be checked? The 51 came from one generator of 250.
2. Does the leader last, with 600 hosts, 75 gateways and fifty deployments at once under load?
3. Are at most 60 of 6,000 healthy replicas replaced? Ten machines are too few to say: one bad one is a tenth of them.
4. What does the meter do to the p99, beside `--release at-once`, when one deadline serves a hundred unequal machines? Last time the tenth showed no harm and the whole fleet much.
5. Is the probe at chance inside that load?
6. Does the loss of the leaders' machine pause a guest for over 2 s, when the new leader has 2,000 guests to take up? And do a zone and a cold start still hold, with four seats for large guests?

The machines are those of the first run, with ten sets of archivers in place of seven.

## What it showed

It was 05a062f2, on 1,301 cores for 31 minutes: 665 core-hours. The figures are [at the end](#the-figures). Two machines came up with broken links. Before any load we replaced the one with hosts and dropped the other, which left 74 gateways.

1. **None of 617 million checked replies was wrong.** The run with faults had 732 tries that got a right 410, and three generators got 38, 43 and 48 right 408s. The old generator would have counted each as wrong, and those bunches are much like its 51.
   But 320,481 outcomes stayed unknown there, so 7% of that run's replies went unchecked. Asking again for 30 s was too short for generators that were up to 70 s behind.
2. **No election came without a fault.** Deploying 2,000 guests took 80 to 125 s. No archiver was over 2.4 s behind.
3. **68 healthy replicas were replaced with no fault,** 30 of them on one machine that lost 2.5 cores to its hypervisor. With faults it was 135, of which 56 were reserves that took a fourth seat after a repair and were then dropped. We left those in the count.
4. **The median guest's p99 was 158 ms, against 80 at once.** The deadline went to its ceiling of 76 ms, and the median guest was still charged 380 bits an hour, against 843 before. Four guests reached the top rung.
5. **The probe finished.** It decoded 56% by the guest's clock and 50% by reply times. The first has an upper bound of 63%, so the tool calls that claim open. The control reached 85%, short of the 90% that the tool asks.
6. **The leaders' machine paused 20 guests for 2.1 to 3.4 s.** From the order to destroy it, the election took 2 s, the first repairs began a second later, and they ended 1.3 to 2.6 s after that. The zone took 24.5 s, against 16.5 before, and the cold start 17.2, against 16.

### The storm of retries

**The run with faults was far worse than the first one:** 1,087,714 requests timed out, against 74,928, and the median guest's p99 was 2.3 s, against 0.3. Clients made 157 million retries of 297 million requests. We did not run it again.

| guess | evidence |
| --- | --- |
| The faults caused it. | No. It was under way in the first 15 s, before any. |
| The hosts' machines were worse by then. | No. They lost as much as in the run with no faults, and a guest's p99 did not depend on how many of its seats were on bad ones. |
| One gateway started it. | Likely. It lost 1.4 cores to its hypervisor from the start, where the worst in the two runs before lost 0.4 and 0.8. Those runs each had one gateway whose guests' p99 was 1.5 to 2.4 s, and it stayed with that one. |
| Retries spread it. | Likely. After each timeout our client drops its connection and opens another to the next gateway, which passes the request on. Gateways took 106 cores against 68, and nearly all had a median p99 of over 0.5 s. The second tenth did the same at twice its load, and not with clients that wait 2 s and accept a refusal. But the zone's run had such clients, and 53 million retries. |
| The meter kept it going. | Likely. Stalls at a gateway are charged to its guests, and 1,187 came to wait 256 ms or more, which is half of the clients' timeout. |

So one run cannot say whether this code is worse than the last, or met a worse machine. The next steps would be to move guests off a starved gateway within seconds, to charge no guest for its gateway's stall, and to repeat the run with one gateway starved on purpose, which a tenth can do.

### Also seen

25 stops and two starts were under way when the leader's machine was destroyed. Nothing closed their connections, so each waited its full two minutes.
In the zone's run, guests that call a partner answered 237 charges with 502, for an unknown outcome. No card was charged twice.

## The figures

The measurements are in `benchmarks/fleet/measurements` of 6b688480.

| aim | result | |
| --- | --- | --- |
| Every reply is right, and nothing acknowledged is lost | Shown in four runs of five. With faults, 7% of replies could not be checked. | **partly shown** |
| The placement rule holds | At every revision of etcd | held |
| One lost machine pauses no guest for over 2 s | The leaders' machine paused 20 guests for up to 3.4 s. Eleven more, on three overloaded gateways, paused for up to 4.4 s. | **missed** |
| Every guest serves within 30 s of a lost zone | The longest pause was 24.5 s, but one guest's clients had no reply for 36 s. | held but for one |
| A p99 of 25 ms, or within 14 ms of `--release at-once` | 158 ms for the median guest, against 80 | **missed** |
| No honest guest is suspended | None, but the [leak meter](../docs/schedule.md#the-leak-meter) delayed three quarters of them. | held in name |
| At most 60 of 6,000 healthy replicas are replaced | 68, and 135 with faults, of which 56 were spare fourth replicas | **missed** |
| Replies per CPU-second are within 15% of those at 60 hosts | 13% fewer, and 21% with faults | held without faults |
| A probe beside a noisy host is at chance | [56% and 50%](#the-probe), from only 200 bits | no leak seen |
| A cold start takes under 20 s | 17.2 s | held |

### The machines and the load

A hundred virtual machines of 7 cores had six hosts each. Three had an eighth core, etcd and a controller. 74 gateways, 30 archivers and 50 load generators each had a machine of 3 or 4 cores. *A tenth* had ten machines of hosts, eight gateways and three archivers, and a slightly earlier build.
An idle round trip took 2.6 ms, and network tunnels took about a core of each machine. Under load, a sixth of the hosts' machines lost over half a core to their hypervisor.

Each guest has its own module. Of every twenty, one has 64 MiB of state, one is in Rust, one is in Go, and one calls a partner. The rest are in C, and take 140 to 4,500 requests a second. Fifty are replaced every 15 s.
Clients send payments of 500 bytes over HTTP/2 and TLS, retry after 0.5 s, and give up after 30 s. In the runs marked ‡ they wait 2 s, and accept a refusal.

### The measurements

Each column is one run, with new guests.

|  | a tenth | twice its load | twice its load ‡ | no faults | at once | faults | a zone ‡ | cold start ‡ |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Hosts, guests | 60, 200 | 60, 200 | 60, 200 | 600, 2,001 | 600, 2,000 | 600, 2,000 | 600, 2,025 | 600, 2,026 |
| Seconds | 90 | 40 | 30 | 200 | 60 | 300 | 75 | 45 |
| Replies a second | 99,723 | 178,690 | 193,757 | 992,125 | 986,015 | 965,632 | 809,799 | 91,515 |
| Wrong, doubled, forgotten | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Timed out: all, outcome unknown | 0, 0 | 585, 0 | 0, 0 | 1,682, 0 | 0, 0 | 1,087,714, 320,481 | 0, 0 | 0, 0 |
| Replies unchecked | 0 | 0 | 0 | 0 | 0 | 21,877,129 | 0 | 0 |
| Failed generators, starts | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 2 | 0, 0 | 0, 0 |
| Breaches of the placement rule | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Refused | 0.0% | 0.0% | 2.8% | 0.0% | 0.0% | 0.0% | 7.5% | 7.7% |
| All replies: p50, p99, ms | 35, 296 | 317, 16,146 | 93, 217 | 103, 754 | 30, 1,277 | 357, 36,509 | 1,573, 44,107 | 85, 10,844 |
| Untouched guests | 226 | 201 | 202 | 2,556 | 2,156 | 2,452 | 186 | 0 |
| Their p99, ms † | 48, 308 | 7,579, 26,030 | 153, 754 | 158, 21,333 | 80, 12,342 | 2,296, 120,666 | 1,497, 53,286 |  |
| Their metered bits an hour † | 480, 1,960 | 3,046, 5,800 | 0, 621 | 380, 1,986 | 0, 0 | 636, 1,511 | 2,319, 5,163 |  |
| Those that the meter delayed | 65 | 168 | 0 | 1,863 | 0 | 1,889 | 60 | 0 |
| Deadline, ms † | 25, 25 | 76, 76 | 76, 76 | 76, 76 |  | 76, 76 | 76, 76 | 76, 76 |
| Longest inbound pause, s | 0.00 | 0.02 | 0.02 | 0.84 | 0.10 | 4.37 | 24.54 | 1.01 |
| Guests paused over 2 s | 0 | 0 | 0 | 0 | 0 | 31 | 1,190 | 0 |
| Guests suspended, slowed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Longest time with no reply, s † | 0.1, 0.3 | 1.0, 6.6 | 0.1, 0.3 | 0.1, 5.1 | 0.1, 2.1 | 1.3, 83.7 | 13.9, 36.0 | 11.8, 17.2 |
| Replicas replaced: all, healthy | 60, 60 | 0, 0 | 0, 0 | 99, 68 | 20, 20 | 377, 135 | 2,041, 39 | 13, 0 |
| Elections | 0 | 0 | 0 | 0 | 0 | 1 | 0 | 1 |
| Replies per CPU-second | 4,215 | 5,205 | 6,334 | 3,663 | 3,840 | 3,316 | 3,740 | 826 |
| Cores: hosts, gateways, archivers | 16, 6, 2 | 18, 13, 2 | 20, 8, 2 | 183, 68, 17 | 182, 55, 16 | 164, 106, 18 | 123, 80, 11 | 60, 44, 5 |
| Cores stolen from a machine † | 0.1, 0.7 | 0.1, 0.9 | 0.0, 0.6 | 0.1, 2.5 | 0.1, 2.9 | 0.1, 2.8 | 0.0, 2.0 | 0.0, 3.0 |
| Generators' lateness at p99, ms | 2 | 3,189 | 2 | 6 | 5 | 30,220 | 19,701 | 10 |

† The median, and the worst. A guest is *untouched* if none of its nodes was given a fault. An input that was forgotten could hide among the unknown outcomes. CPU-seconds leave out the tunnels.

#### The faults

| at | fault |
| --- | --- |
| 20 s | Five hosts get a slow CPU, network or disk, for 40 s. |
| 90 s | A machine of hosts is cut off for 30 s. |
| 145 s | Another loses its power for 15 s. |
| 195 s | A gateway's machine is cut off for 20 s. |
| 256 s | The machine with the leading controller and etcd's leader is destroyed. |

In the next run, the rest of that zone was cut off for 68 s. In the last, every node was killed and restarted.

#### The probe

[`tercet leak`](../docs/timing.md) ran during the run with no faults. The table gives the share of bits decoded, where 50% is chance. `none` and `paper` are controls that should leak.

| sender | against | symbols | (a) guest's clock | (c) reply time | (e) own calls |
| --- | --- | --- | --- | --- | --- |
| nobody | scheduled | 200 | 46% (33% to 53%) | 53% (40% to 59%) | 47% (35% to 54%) |
| cpu | none | 200 | 85% (72% to 89%) | 83% (70% to 88%) | 58% (42% to 65%) |
| cpu | paper | 200 | 53% (40% to 60%) | 82% (69% to 86%) | 81% (68% to 87%) |
| cpu | scheduled | 200 | 56% (44% to 63%) | 50% (38% to 57%) | 50% (37% to 56%) |

### What gives first

- **Gateways, if clients retry quickly.** At 25,000 requests a second each, they refused 2.8%. Clients that retried after 0.5 s, each time on a new connection, then more than doubled the load. Longer timeouts help, but after the zone even clients that waited 2 s kept a storm going. Give gateways cores to spare.
- **The leak meter, if machines stall.** With faults it held 1,187 guests' replies for 256 ms or more, and 58 of those for 2 s.
- **Commands, if the leader's machine dies silently.** Those under way wait two minutes, and then report an unknown outcome.

### What 10,000,000 requests a second would take

**This is a projection.** It adds to the whole fleet's cores what a further request cost at a tenth. Such pairs of runs disagree about the hosts.

| | µs for each further request | cores | nodes |
| --- | --- | --- | --- |
| Hosts | 42 to 97 | 560 to 1,060 | 600 |
| Gateways | 28 | 320 | 500 |
| Archivers | 5 | 70 | 100 sets of three |

Double the cores, to leave half of each machine idle, and add the network's own cost.
