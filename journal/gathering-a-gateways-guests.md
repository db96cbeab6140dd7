# Gathering a gateway's guests on few hosts

## The problem

A reply cost 0.35 messages with 12 hosts, 0.65 with 60, and 0.97 with 600, and the larger fleet was slower too. A frame carries all that one gateway has for one host.
But hosts were chosen first, and in a large fleet no gateway is then linked to many of them, so most links carried one guest. We guessed that those frames
were why the full fleet missed its p99.

## What was built

The gateway is chosen first. A host that it already has a link to counts as a fifth emptier than it is. Nothing else is needed: each gateway's guests settle on
some fifteen hosts, and stay there through churn. In a model of the choice, the full fleet's links fell from about 3,700 to 1,900, and hosts stayed within two replicas of their mean.
A fixed bonus did as well, but would put guests together while there were empty hosts.

Commit 533597d has it. The figures are for 60 hosts and 200 uneven guests, with every reply right.

| | hosts first | gateway first |
| --- | --- | --- |
| **Ten machines**, 101,000/s, alternately, 20 s each | | |
| messages a reply | 0.65, 0.65, 0.65 | 0.44, 0.43, 0.43 |
| replies per CPU-second | 10,618, 11,835, 11,764 | 12,061, 12,194, 11,873 |
| p99, ms | 22.9, 22.9, 22.2 | 21.4, 22.7, 22.2 |
| outputs that missed their tick | 56%, 47%, 50% | 31%, 33%, 34% |
| **One machine**, 50,000/s each, side by side | | |
| links | 237, 243, 242 | 132, 128, 127 |
| replies per CPU-second | 6,789, 6,782, 6,990 | 7,055, 6,775, 7,088 |

The first run on ten machines was also their first load, and probably paid for fresh memory. Three more pairs on the benchmark machine gave 0 to 5%, but its neighbours had half of its cores.

## What it costs

Two slow hosts move a median, so what an attacker wants is to sit on two of a victim's three. A tenant can see which gateway a guest has, and can start guests until some share the victim's.
With this design that also tells roughly which hosts they share. In the same model, the chance of sitting on two of the victim's hosts was:

| the attacker has | hosts first | gateway first |
| --- | --- | --- |
| 40 guests anywhere | 7.4% | 7.2% |
| 2 guests on the victim's gateway | 2.9% | 14% |
| 4 there | 12% | 47% |

## The choice

Hosts first, as before. A third fewer messages bought 1 to 4% of the CPU and no latency, and that is not worth making an aimed attack four or five times as likely to land.

**The guess was wrong**, at least at this size. A frame is cheap beside the bytes that it carries and the clients' own packets. A shorter tick later [made half as many again](earlier-fleet-runs.md#buying-latency-with-a-shorter-tick),
and the p99 fell by the full amount all the same. At 600 hosts the gain would be larger, and we did not measure it.
