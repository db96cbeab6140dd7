# The second schedule on ten machines

[The fleet's page](earlier-fleet-runs.md#the-second-schedule-on-ten-machines) has the current figures. These are the runs that led to them, all with 60 hosts, 200 guests and 100,000 requests/s unless they say otherwise.

## The first attempt

The aim was ten minutes of 100,000 requests/s from 200 guests on 60 hosts, with the median guest's p99 within 16 ms of `--release at-once`, the overall p99 within 2.5 times, and at most three healthy replicas replaced. It was not shown.
No run had ten sound machines: their hypervisors took up to two cores, groups of them dropped off the network for a second or more about once a minute, and several vanished. These are all the runs that went on for ten minutes, in their order. No reply was wrong or doubled.

| | p50, ms | p99, ms | the median guest's p99 | given up by the client, of 61 million | replicas replaced | the median guest's debt at 5 and 10 minutes, s |
| --- | --- | --- | --- | --- | --- | --- |
| *Ten machines* | | | | | | |
| at once, before | 20.1 | 3,221 | 479 | | | |
| the default | 28.5 | **25,265** | **5,970** | 1,814,492 | **350** | 23, **467** |
| *Nine machines, and 54 hosts* | | | | | | |
| at once, before | 19.2 | 94.2 | 33.0 | | | |
| the default, whose deadline was 21 ms | 31.2 | **375** | **66.8** | 58,845 | **276** | 138, 101 |
| at once, after | 17.9 | 33.1 | 26.3 | | | |
| *The same, and then eight* | | | | | | |
| at once, before | 17.7 | 32.2 | 26.9 | | | |
| the default, whose deadline was 19 and then 27 ms | 33.1 | **270** | **74.2** | 3,718,832 | **72** | 79, 37 |

The runs at once lasted a minute or less, and so met few of the outages. Each of the first two runs refused over a million requests, and in the second we traced that to [the throttle](one-debt-and-a-ladder-that-lets-go.md#overruns-and-overload), which took a stall for overload. The last, after its repair, refused 1,316.
But there the loss of a machine left 576 slots for 600 replicas, so 24 guests stayed paused, and by its end the disks, of 8 GiB for six hosts, were full.

One thing is the schedule's own: **a starved gateway spends its guests' budgets.** The guests of a gateway whose machine lost one or two cores owed their whole burst within ten minutes, and nothing moved them for that. [Now they are moved](../docs/placement.md#gateways).

## Choosing machines did not work

We loaded 16 machines and kept the ten from which least was stolen. But steal moves from machine to machine within minutes: one that had lost 0.01 cores lost 2 to 3 in the first minute of the next long run.
The two trials, on 13 and 14 machines, had a p99 of 4.0 and 1.0 s. In the first the generators were full, at 25,000 requests/s on four cores, so later ones sent half of that.
Keeping every core awake with an idle loop made things worse. Each machine then lost 0.6 cores, and p50 was 65 ms, against 28 without.

## Ten minutes of 1c9f691

| | p50, ms | p99, ms | the median guest's p99 |
| --- | --- | --- | --- |
| at once, before | 18.2 | 32.8 | 28.0 |
| the default | 30.6 | 68.5 | 48.6 |
| at once, after | 19.2 | 51.3 | 31.1 |

Nothing was refused or lost. The median guest owed 60 s after five minutes, and nothing after ten. Of 63 replacements, 62 emptied the machine that had lost 2 to 3 cores, and so did all 21 changes of gateway.
Of 5,822 slips, 2,177 came in the first 30 s, for most of which the deadline was still a new cluster's 12 ms. It settled at 21. After that the median guest had 2 slips on the best gateway, and 42 on the worst.

## Saturation

A temporary patch to `tercet bench` multiplied the guests' rate for 15 s, and kept latencies by the second. Twenty generators tried again after 1 s. No reply was wrong or doubled.

| code | load | clients | p99 was back after | replicas and guests moved |
| --- | --- | --- | --- | --- |
| 3c30056 | four times | patient in their own queue, for 30 s | 40 s. They gave up 297 requests | 123 and 26 |
| 3c30056 | three times | timing out in that queue too, and giving up after 3 s | never, in 55 s. The generators had one thread each, and ran 10 s late | 64, of which 61 left a starved machine, and 0 |
| 331ded7 | three times | patient | 25 s | 40 and 16 |
| 331ded7 | three times | timing out in the queue | never, in 40 s: 43 to 47% were answered | 0 and 0 |
| 3e29672 | three times | patient | 19 s | 0 and 0 |

The first run showed why so much moved. All 200 guests were on rungs, but no storm was declared until 13 s in, and then for under a second. So gateways were balanced and late seats replaced in the thick of it, and 82 more seats when all was calm again.
There were 21 `straggler` slips, all false, and four guests stayed slowed. Since 3e29672 most guests on rungs make a storm, and a seat is late only beyond its guest's rung. The last run still had 8 such slips, but slowed no guest.
Its last seconds of delay were some 20 guests that kept their rungs. One more run of that code is void, since only eight generators started.

## The first copy, and the cost

A temporary patch to both versions timed each step's copies at the gateway, from its sealing. Runs of 20 s alternated, each on a new cluster, while three or four machines lost 1 to 2.6 cores. The costs are from four more runs, with no patch.

| | the first copy's median, ms | the second's | replies per CPU-second |
| --- | --- | --- | --- |
| 9deb3af | 5.55, 5.43 | 8.03, 7.15 | 5,769, 6,116 |
| 3e29672 | 4.47, 4.15 | 6.39, 6.63 | 6,220, 6,476 |

An earlier series is void, because some generators started before their cluster, so that its loads differed.
