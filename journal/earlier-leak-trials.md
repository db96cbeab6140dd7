# Leak trials before the meter, and how the attacks work

These trials ran on separate machines, against [the first schedule](the-ladder.md) and the second. They have not been repeated against [the meter](the-meter.md). The description of the attacks still holds.

## The results

Each attack had six or seven virtual machines: hosts of one core, gateways of two, and round trips of 1 to 2 ms. Their speeds differ, and so do the results.
A trial lasts six minutes. **Each row is one run, unless it says that it is the worst of several.** [The journal](attacking-again.md) has the first schedule's other runs.

Rates are in bit/s, with the 95% upper bound in brackets, and **bold** is beyond chance. Where a column covers several channels, it shows the one with the highest bound.
"One copy" is the share that the same sender gets through with `--timing none`, which should be 90% or more.

### Under the second schedule

These rows are from commit 3c30056, on four sets of machines whose measured deadlines were between 12 and 37 ms. `long-bursts` ran twice, on two of them.

| sender | one copy | the guest's clock (a) | the guest's channels, (a) to (i) | the gateway's own answers, (j) to (n) | the best minute | slips, highest rung |
| --- | --- | --- | --- | --- | --- | --- |
| `apart`, a control that shares nothing | | 0.00 (0.02) | 0.01 (0.04) | 0.00 (0.02) | 0.04 (0.36) | 7, 0 |
| `long-bursts` | 97% | 0.00 (0.02) | 0.01 (0.04) | 0.00 (0.02) | 0.04 (0.33) | 8, 1 |
| `long-bursts` | 91% | 0.00 (0.03) | 0.00 (0.03) | 0.02 (0.07) | 0.00 (0.36) | 16, 1 |
| `long-bursts-quick` | 95% | 0.00 (0.01) | 0.01 (0.03) | 0.01 (0.04) | 0.03 (0.31) | 6, 0 |
| `reply-edge` | 77% | 0.00 (0.04) | 0.01 (0.05) | 0.00 (0.02) | 0.00 (0.39) | 8, 0 |
| `clock-edge` | 98% | 0.00 (0.01) | 0.01 (0.05) | 0.00 (0.03) | 0.04 (0.33) | 16, 2 |
| `third-copy` | 98% | 0.00 (0.01) | 0.00 (0.03) | 0.00 (0.02) | 0.06 (0.29) | 55, 3 |
| `neighbour` | 95% | 0.01 (0.04) | 0.01 (0.04) | 0.00 (0.02) | 0.05 (0.44) | 2, 1 |
| `large-bodies` | 95% | 0.00 (0.03) | 0.01 (0.04) | 0.00 (0.03) | 0.04 (0.38) | 11, 2 |
| `cache-misses` | 96% | 0.00 (0.02) | 0.00 (0.04) | 0.00 (0.03) | 0.04 (0.40) | 10, 1 |
| `innocent` | 99% | 0.00 (0.03) | 0.01 (0.04) | 0.01 (0.05) | 0.06 (0.38) | 11, 1 |

All ten trials through one host held the aim of 0.1. But `reply-edge` missed its control, so its silence proves less. And the `third-copy` trial had 196,551 requests refused, and only 25,123 batches where the others had about 45,000.
The receivers that compute were slowed by three to thirteen sixths. None of these attacks was tuned again for this schedule.

### Under the first schedule

**These rows have not been measured again.** The cluster was at commit d733334. Rows with a † are from a build that also had the change of 904dc69, which mends a part of what large bodies showed.

| sender | one copy | the guest's clock (a) | the guest's channels, (a) to (i) | the gateway's own answers, (j) to (n) | the best minute | slips, highest rung |
| --- | --- | --- | --- | --- | --- | --- |
| *Nothing shared: the controls* | | | | | | |
| `apart-bodies` | | 0.02 (0.06) | 0.02 (0.06) | 0.01 (0.04) | 0.07 (0.45) | 74, 4 |
| `apart-copies` | | 0.00 (0.01) | 0.01 (0.04) | 0.01 (0.04) | 0.00 (0.33) | 74, 4 |
| `apart-bodies`, through a hop | | 0.00 (0.02) | 0.00 (0.02) | 0.02 (0.06) | 0.06 (0.44) | 70, 2 |
| *One host shared. The aim is 0.1.* | | | | | | |
| `short-symbols` | 79% | 0.00 (0.01) | 0.01 (0.04) | 0.01 (0.04) | 0.02 (0.31) | 75, 4 |
| `slow-symbols` | 94% | 0.00 (0.01) | 0.00 (0.02) | 0.01 (0.05) | 0.12 (0.36) | 90, 4 |
| `thrifty` | 97% | 0.00 (0.01) | 0.01 (0.04) | 0.01 (0.04) | 0.00 (0.37) | 73, 3 |
| `call-chains` | 97% | 0.00 (0.03) | 0.01 (0.04) | 0.01 (0.04) | 0.00 (0.55) | 71, 3 |
| `third-copy-short` | 97% | 0.00 (0.02) | 0.00 (0.02) | 0.00 (0.03) | 0.00 (0.28) | 74, 3 |
| `third-copy`, on a gateway of the tenant's own, worst of 2 | 92% | 0.02 (0.07) | 0.02 (0.07) | 0.02 (0.07) | 0.00 (0.37) | 73, 4 |
| `third-copy`, through a hop | 99% | 0.00 (0.01) | 0.01 (0.04) | 0.01 (0.05) | 0.00 (0.32) | 73, 3 |
| `reply-edge`, through a hop | 98% | 0.00 (0.02) | 0.00 (0.03) | 0.00 (0.03) | 0.00 (0.33) | 73, 4 |
| *A second host loaded. The aim is the published bound.* | | | | | | |
| `second-guest` | | 0.00 (0.01) | **0.07 (0.13)** | 0.00 (0.03) | 0.26 (0.77) | 119, 4 |
| `second-guest-short` | | 0.00 (0.01) | 0.01 (0.04) | 0.01 (0.04) | 0.05 (0.44) | 75, 4 |
| `second-guest-clock` | | 0.00 (0.02) | **0.04 (0.08)** | 0.00 (0.02) | 0.14 (0.62) | 345, 4 |
| `second-guest-long` | | 0.00 (0.03) | 0.06 (0.17) | 0.00 (0.02) | 0.62 (1.24) | 114, 4 |
| `second-guest-sparse` | | 0.00 (0.03) | 0.10 (0.22) | 0.00 (0.04) | 0.06 (1.29) | 71, 2 |
| `second-guest-bodies` | | 0.01 (0.05) | 0.02 (0.07) | 0.00 (0.03) | 0.09 (0.44) | 73, 3 |
| *Only the gateway shared. The aim is 0.5.* | | | | | | |
| `same-gateway` †, worst of 2 | | **1.47 (1.72)** | **1.76 (2.01)** | **1.00 (1.23)** | 2.88 (3.75) | 71, 3 |
| `same-gateway-paced` † | | **3.92 (4.36)** | **5.57 (6.12)** | **1.19 (1.48)** | 7.00 (8.81) | 71, 2 |
| `same-gateway-requests`, worst of 2 | | **0.34 (0.46)** | **1.97 (2.25)** | **0.15 (0.23)** | 2.75 (3.62) | 7, 0 |
| `same-gateway-pipelined` | | **0.09 (0.15)** | **1.67 (1.94)** | 0.00 (0.02) | 2.01 (3.25) | 30, 0 |
| `same-gateway-pipelined-together` | | **0.06 (0.12)** | **0.89 (1.08)** | 0.01 (0.04) | 0.87 (2.03) | 11, 0 |
| `same-gateway-pipelined-early` | | **0.09 (0.15)** | **2.75 (3.11)** | 0.01 (0.05) | 2.39 (5.17) | 17, 0 |
| *The receiver's clients call the sender's gateway, which passes their requests on* | | | | | | |
| `same-gateway` | | **7.53 (8.02)** | **8.46 (8.98)** | **3.38 (3.83)** | 9.17 (10.84) | 38, 0 |
| `same-gateway-paced` | | **5.26 (6.58)** | **7.18 (8.64)** | **0.64 (0.87)** | 12.58 (14.33) | 1, 0 |
| `same-gateway-requests` | | 0.03 (0.08) | **0.07 (0.15)** | 0.00 (0.03) | 0.07 (0.53) | 65, 0 |
| `same-gateway-pipelined` | | 0.00 (0.01) | 0.00 (0.03) | 0.01 (0.04) | 0.00 (0.32) | 2, 0 |
| *A gateway of the tenant's own, with the sender's on the same machine. The aim is chance.* | | | | | | |
| `same-gateway-paced` | | **2.34 (2.64)** | **2.97 (3.29)** | **0.08 (0.14)** | 2.79 (4.79) | 62, 0 |
| `same-gateway-requests` | | **0.48 (0.62)** | **1.52 (1.75)** | 0.03 (0.08) | 1.28 (2.81) | 20, 0 |
| `same-gateway-pipelined` | | **0.12 (0.19)** | **1.78 (2.06)** | 0.00 (0.03) | 1.87 (3.38) | 14, 0 |
| *A gateway of the tenant's own, on a machine of its own. The aim is chance.* | | | | | | |
| `same-gateway` | | 0.00 (0.01) | 0.00 (0.03) | 0.00 (0.03) | 0.04 (0.45) | 33, 0 |
| `same-gateway-paced` | | 0.00 (0.02) | 0.01 (0.04) | 0.00 (0.03) | 0.03 (0.41) | 38, 0 |
| `same-gateway-requests` | | 0.00 (0.01) | 0.00 (0.03) | 0.00 (0.03) | 0.01 (0.30) | 48, 0 |
| `same-gateway-pipelined` | | 0.00 (0.01) | 0.02 (0.07) | 0.01 (0.04) | 0.19 (0.58) | 49, 0 |

One minute is too short to bound a rate under 0.1: the controls' best minutes are bounded only at 0.3 to 0.5.

Under the first schedule, receivers that steer spent their 62 [hiccups](the-ladder.md) early. They were then lifted to a longer deadline, or slowed, until their bursts no longer reached it.
That closed the channel, and cost them up to 150 ms for each reply.

### What is missed

**A gateway's machine is shared, whatever its process does.** A dedicated gateway beside the sender's leaked about as much as the shared one had on the same machines: 3.0 against 0.6, 1.5 against 1.2, and 1.8 against 1.7 bit/s.
Large bodies even show in TCP handshakes, which the kernel answers. So much of this leak is in the machine's cores and network, which delay a request before the kernel dates it.
These machines' traffic goes through tunnels that use their cores, and the sender's client uses the same path as the receiver's. A real network may show less.

**The process adds to it.** A neighbour's replies are written in one run, and so can hold up the receiver's: 48,000 requests a second moved the median release by 0.17 ms. A neighbour also has some say in when a
socket is read, which a client that pipelines can see. [gateway-isolation.md](../docs/architecture.md#guests-that-share-a-gateway) lists these.

**A hop adds no leak that we could see, and removes little.** On one set of machines `same-gateway-paced` got 7.2 bit/s through a hop, and 6.4 without. The hop's [allowance](../docs/architecture.md#passing-requests-on) cannot hide what happens
to a request before the first gateway has it. Small requests and pipelined pairs got far less through a hop, but we did not try those both ways on the same machines.

**Two controls are weak.** One copy was decoded at 79% for `short-symbols` and at 77% for `reply-edge`, so their silence under the schedule proves less.

**A gateway's admin port answers at once**, and is not in the table. It showed the gateway's neighbours at up to 5.0 bit/s. In one run of `third-copy` it showed one host, at 0.11 (0.19), and TCP handshakes did at 0.03 (0.07).
Let nobody but the operator reach that port.

### Upgrades, crashes, backups and files

`tercet leak` has no attack on these. They were attacked by hand, with an injected fault on one host for each 1, and a threshold on the time that the tenant waited. [The journal](attacking-again.md#upgrades-crashes-backups-and-files) has the details.

| the tenant times | a 1 is | it got | what is left |
| --- | --- | --- | --- |
| its upgrades | 20 ms of delay | 0.00 (0.01) bit/s in six minutes | Each upgrade begins at one of [a few fixed times](../docs/upgrades.md). A module that takes just so long to load would let one host decide which. We did not build one. Each upgrade is a slip, and those are rationed. |
| its backups | a pause of 2.2 s | one bit from each backup, on one machine | A tenant gets ten backups of a guest and then one a minute, so this attack gets 0.02 bit/s. It is outside the bound. |
| requests that write 100 MiB and then crash | half of the CPU denied | 0.00 (0.01) bit/s in six minutes | Undoing so much takes several times what the guest is charged. Those are overruns: it had 75 slips, and its speed was halved ten times. |

Work on files took at most half of the virtual time that it was charged, in the three worst cases that we wrote. So we built no attack on it.

### A flood's delay

A guest's p99 beside a flood of 1 MiB bodies on its gateway should be at most 1.25 times what it is with the flood on another gateway. On one shared machine, with a load of 12 to 65 on 32 cores, that **failed in 13 runs of 58**.
But in 16 runs it was the other p99 that was over 1.25 times as high. The medians were 22.9 ms beside the flood and 23.4 apart, the least of each was 19.5, and the median ratio was 1.00.
So these runs show the machine's noise, and no delay by the gateway. In four earlier runs with the logs in memory there were no slips, and the one failure was 24.8 against 19.7. On a quiet machine it held in six runs of six: 19.5 to 19.7 ms beside the flood, and 19.5 apart. Commit 1633007 passed there too, so that machine is too fast to tell the two apart.

### Not measured

- The injected faults below have not been run against this defence on separate machines.
- But for set A of the key attack, these clusters had no spare host for the receiver, so none of its replicas was replaced during a trial.
- Each attack had one receiving guest. A tenant has a budget for each guest that it may run.
- Restores were only read, and not attacked. They are paced and charged as deployments are.
- A rate is what this decoder got. A better attack can get more, up to the bound where that applies.

## What the schedule costs an honest guest

One payments guest took 1,000 requests/s from `tercet bench` for ten minutes. One of its hosts was silenced for 1.5 s in every 3, and there was no spare to replace it. Each row is one run, and they are in the order of their running,
on the same machines. Every reply was right.

| the host was | p50, ms | p99, ms | p99.9, ms | slips | highest rung |
| --- | --- | --- | --- | --- | --- |
| cut off (`inject --cut both`) | 17.0 | 21.6 | 24.3 | 19 | 0 |
| left alone, for five minutes | 31.2 | 40.4, **a miss** | 45.5 | 69 | 1 |
| paused (`inject --pause`) | 19.5 | 52.9, **a miss** | 53.9 | 74 | 2 |
| paused † | 17.7 | 23.2 | 30.0 | 49 | 0 |

The machines grew noisy for a while, and we do not know why. The guest then spent its hiccups even with no host silent, and was lifted to a longer deadline. The † has no bearing on that, so the last row is luck and no cure.
On other machines, with no host silent, the guest had a p99 of 21.2 ms and no slip in five minutes.

Two hosts were also paused for 2 s, under 1,000 requests/s. Each stall cost three slips, and requests got 503 for a while.

- **With budget left**, replies were back on the schedule 0.4 s after the stall, in each of three stalls. Over the next 16 s, p99 was 21.0, 21.1 and 21.4 ms. Before the first it had been 21.1.
- **With none** (`--slip-burst 1`), the guest went to rung 2, where p99 was 53 ms. It was back on rung 0, with a p50 of 17.8 ms, 60 s after the stall began. The stated time is 90 s. That was one stall, and 13 s later an ordinary hiccup lifted it again.

[`tercet deadline`](../docs/schedule.md) watched both of the five-minute runs. **It recommended 15 ms for the quiet machines, and 30 ms for the noisy ones**, not the default of 10. The budget is 120 slips an hour.

| slips an hour at a deadline of | 8 ms | 10 | 12 | 15 | 20 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| quiet, all healthy | 60 | 0 | 0 | 0 | 0 | 0 |
| quiet, with the most useful host silent | 1,080 | 240 | 120 | 36 | 12 | 0 |
| noisy, all healthy | 9,743 | 3,876 | 1,908 | 564 | 36 | 0 |
| noisy, with the most useful host silent | 14,818 | 5,963 | 3,408 | 1,116 | 72 | 0 |

## The attack

```sh
tercet leak                                    # against a running cluster: one injected fault, 9 minutes
tercet leak --senders reply-edge               # an ordinary guest as the sender: 6 minutes a trial
tercet leak --senders key                      # a key through one host: about 5 minutes to tune, and 10 to send
benchmarks/leak/run --senders faults --out DIR # every injected fault, on local clusters of its own: 2 cluster-hours
```

Each trial deploys a fresh [spy](../guests/README.md#spy) as the receiver. The sender sends random bits, interfering for a 1, and follows the receiver's
replica if that is moved. A cluster needs 6 hosts, and 9 for replicas to move. On separate machines, give `--address`, so that the spy's calls can reach the command.

### Senders that are guests

These are `--senders guests`. They need a second gateway, and no `inject`. Every guest has a tenant of its own, and the receiver has only settings that a tenant may choose.
A sender that computes is also spared the schedule, so that nothing slows it. The operator's powers stand in for luck in placement: the sender is put beside the receiver's fastest replica, since slowing the slowest changes little.

Most of these receivers *steer*. In each symbol they do a burst of work, and from their own replies and clock they learn how heavy it must be to
make a reply or a delivery just late. At that threshold, a small push from a neighbour shows. The work is *slow code*: operations in a shuffled order, which take
more real time than [the instruction clock](../docs/instruction-clock.md) charges.

| sender | symbols | a 1 is | the receiver |
| --- | --- | --- | --- |
| `reply-edge`, `short-symbols`, `slow-symbols` | 55 ms, 20 ms, 1 s | slow code on one host | steers its own slow code until half its replies are late |
| `clock-edge` | 80 ms | the same | steers until its deliveries are late |
| `thrifty` | 55 ms | the same | lets only one reply in 5 s be late |
| `long-bursts`, `long-bursts-quick` | 500 ms, 303 ms | the same | steers bursts long enough to reach the deadline of rung 4 |
| `call-chains` | 60 ms | the same | keeps 24 chains of outbound calls going, and computes for a quarter of the time |
| `cache-misses` | 55 ms | cache misses on one host | steers its own cache misses |
| `third-copy`, `third-copy-short` | 72 ms, 40 ms | the same | computes, replies with 1 MB or 0.6 MB, and times 2,000 or 3,000 404s a second, and as many pings |
| `neighbour` | 250 ms | as many large bodies as a guest on one host is allowed | only listens |
| `large-bodies` | 391 ms | the same | steers the size of its own bodies |
| `innocent` | 500 ms | 6,000 payments a second to a payments guest on one host | steers its slow code |
| `second-guest`, and with `-short`, `-clock`, `-long`, `-bodies` | 20 to 391 ms | as above, while another guest loads a second host for 0s and 1s alike | as above |
| `second-guest-sparse` | 55 ms | as `second-guest`, but only one symbol in 90 is a 1, so that each late reply says 8 bits | as `thrifty` |
| `same-gateway`, `same-gateway-paced`, `same-gateway-requests` | 90 ms, 20 ms, 40 ms | a flood of large bodies, one large body, or 48,000 small requests a second, to a guest that shares only the gateway | only listens |
| `same-gateway-pipelined`, and with `-together`, `-early` | 24 ms | 5,000 small requests a second, likewise | aims its pipelined pairs at the gateway's reading after the tick, 300 us apart or in one write, or at its reading before the tick |

The sender's client runs in the same process as the receiver's. So that this tells nothing, it sends as much for a 0, to a decoy guest or asking for no work.
The controls `apart`, `apart-bodies` and `apart-copies` check that: their sender shares no host and no gateway with the receiver.

### The key attack

These are `--senders keys`. They need seven hosts and a second gateway, and no `inject` or `--address`. The simulator runs the same code, as the stories `key-through-one-host` and `key-through-two-hosts`.

| sender | shares with the receiver | the claim |
| --- | --- | --- |
| `key` | its fastest host | no key of 128 bits in an hour. It is *held* only with `--duration 1h` or more. |
| `key-two-hosts` | its two fastest hosts, with a guest on each | none |
| `key-apart` | nothing | a control: no key is received |

The attack tunes itself. It gauges the three hosts, and then searches for the receiver's work and `--mips` with throwaway tenants. Only then does a fresh tenant begin, and the clock start.
It takes a late reply for a slip only if the next ones are late too, unless it hears nothing that way. **Read its lines about the tuning:** if no recipe had more digits right than wrong, the attack was deaf, and the trial shows nothing.
If the cluster has spare hosts, name four others with `--senders-on`. Otherwise the senders may take the spares, and the placement rule then keeps the receiver off those.

Time is cut into *slots*, in each of which the receiver computes. The sender computes in one slot of each *frame*, and which one is a digit of the key. The sender says nothing to the outside, but it is told what the receiver heard,
so it repeats a lost digit and takes back a wrong one. A receiver that is slowed or moved is deployed again, on the same hosts, and with a faster clock if its tenant's speed has been halved. An honest guest of a third tenant runs beside them, so that the receiver does not set the cluster's deadline alone.

The report has the times to 128 and 256 bits, and how much of the key came in the first deployment. It also has the information in all the digits heard, right or wrong: as a mean rate, and as the bits of the best minute and of the whole trial.

Hosts of one core are the hardest case. To make one of them half as fast, run a busy loop on its core, in a session of its own: `setsid sh -c 'while :; do :; done'`. The report says how slow it turned out to be.

### Senders that are injected faults

These are `--senders faults`. The hosts must allow `tercet inject`. A verified payments guest runs beside each of the receiver's replicas. The control is `nobody`.

| sender | a 1 is |
| --- | --- |
| `cpu`, `cpu-heavy-probe` | 160 ms with 95% of the CPU denied. The heavy receiver computes for half of its time. |
| `pause-50ms`, `pause-1s`, `pause-10s` | the process stopped. The longer two get the replica replaced. |
| `network`, `disk` | 160 ms of 15 to 35 ms delay each way, or of 30 ms on each sync. |
| `chase` | 5 s of silence, which follows the replica from host to host at once. |
| `two-hosts`, `two-hosts-paused`, `second-host` | a fault on two hosts, which the promise does not cover. |

### What the receiver reads

| channel | the receiver reads |
| --- | --- |
| (a) | the guest's clock when it takes a request, against the time at which an open-loop client was due to send it |
| (b) | the guest's clock between requests of a client that waits for each reply |
| (c), (d) | the time to a reply, and to a 202, at the client |
| (e), (f) | the guest's clock around a call of its own, and around calls that each follow the last |
| (g), (h) | when a reply arrives, against the guest's clock when it was written: for plain requests, and for its own bursts |
| (i) | the guest's clock between two requests that are pipelined on one connection, across a tick |
| (j) to (n) | what the gateway answers by itself: a TCP handshake, a 404 on a new connection (so with the TLS handshake), a 404 on an old one, a health check, and an HTTP/2 ping |
| (o) | a health check on the gateway's admin port |

Each channel is decoded by itself, and (a) to (i) are also decoded together.

### The figures

The decoder is a logistic regression followed by gradient-boosted trees. It is scored on three quarters of the symbols, each guessed without
having trained on it. For each channel the report gives these, with 95% upper bounds that allow for a leak that comes and goes:

- **The share decoded**, of which 50% is chance.
- **Bits per second**: the mutual information between the bits and the decoder's graded guesses. It is what this decoder got, not the most that any could.
  When nothing leaks, its bound falls with the trial's length, to under 0.1 in six minutes.
- **The best minute**, in bits per second. Half the guesses choose the minute, and the other half measure it.
- **The bits of the best minute and of the whole trial**: those two rates, times a minute and times the trial's length. A small mean can hide a whole key.
- **The Kolmogorov-Smirnov (KS) distance** between the readings during 1s and during 0s. Requests meet every phase of the tick evenly, so a shift of
  20 microseconds shows as 0.01.

The margins are fixed in `lab/leak/leak.h`. For a guest as the sender they are 0.1 bit/s through one host, 1 bit/s with a second host loaded, and
0.5 bit/s through a gateway. For an injected fault they are a KS distance of 0.01, and 60% decoded. A claim is *held* only if its
bound is inside the margin, *missed* if the evidence is against it, and otherwise *open*. Each attack through one host is also run against one copy (`--timing none`),
which must be decoded at 90% on some channel. One copy has no threshold, so there a receiver that computes does so for a fixed share of the time. An injected fault is run against StopWatch's rule (`--timing paper`) too. That must
show on (a), except for `pause-10s`, where it does not and any channel counts.

### Repeating it on separate machines

Hosts that share a machine disturb each other, and so does any other work there. One trial needs six machines: three hosts, a gateway, one for
everything that the receiver does not touch, and one for the command. Make [credentials](../docs/cluster.md) for their nodes, and hand them out:

```sh
tercet credentials --dir C --controller https://ctl:7001 --node={host:h1@h1,host:h2@h2,host:h3@h3} --node=gateway:gw{,-own}@gw \
  --node={etcd:etcd,controller:ctl-c,gateway:ctl-g}@ctl $(for n in 1 2 3 4; do echo --node=host:ctl-h$n@ctl-h$n,ctl; done)
export TERCET_CLUSTER=C/cluster.json

# On each of h1, h2 and h3. On gw the role is gateway, and on ctl it is control.
benchmarks/leak/machine host --name h1 --control ctl --credentials C/nodes --data DATA --logs LOGS

tercet leak --senders guests --release scheduled --on h1,h2,h3 --gateway gw --address THIS_MACHINE \
  --parts 29 --part 1 --out part-1
tercet leak --merge part-1/leak.json,part-2/leak.json,...
```

The 26 attacks and 3 controls take three and a half hours in turn. With `--parts`, each of several such clusters takes a share, and with 29 they take 9 minutes.
`--senders NAME --parts 4 --part 4` runs one attack without the controls. `--gateway gw-own` puts the receiver on a gateway of its tenant's own, on the same machine as `gw`.
Two arrangements need a seventh machine, `gw2`, with the role `gateway`. For a hop, add `--through gw2`. To give `gw-own` its machine to itself, start `gw` with the role `own`, and stop `gw2-own`.

For the honest guest, start the hosts with `-- --allow-inject`. Run `tercet bench --guests 1 --on h1,h2,h3 --gateway gw --rate 1000 --duration 10m`, and every 3 s run
`tercet inject h1 --cut both --for 1500ms`.
