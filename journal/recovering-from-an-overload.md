# Recovering from an overload

Scripts: `overload-makes-all-wait`, and `benchmarks/cluster/recovery.py`

The aim: ten seconds after a threefold overload of 15 s, a guest has its usual latency. Meanwhile the excess is refused at once, and the rest is served.
All figures of real processes are single runs on three cores of a shared machine, whose load was 35 to 100.

## A threefold overload

| the limit | served, of the estimated capacity | p50, p99 in ms | p99 of the first 3 s | usual again after | bits owed |
| --- | --- | --- | --- | --- | --- |
| One guest's hosts | 98% | 147, 157 | 1,311 | 3 s | 29 |
| Seven guests' hosts, on one core | 103% | 148, 281 | 1,821 | 3 s | 45 |
| The guest's clock | 106% | 89, 139 | 741 | 0 s | 0 |

The aim was already met before these changes: the seven guests then had 92%, 148 and 277 ms, and 3 s. But in that run their 90th percentile was again over 5 ms too high ten seconds later. An overload leaves a debt of 30 to 45 bits, whose wait is waived only until the next charge.

After an overload of 70 s, the seven guests owed at most 62 and 67 bits in two runs, and had their usual latency within 4 s.

## `overload-makes-all-wait` measures its client

The script demands a p99 of 300 ms. Its client uses Node's `http`, which needs a whole core for 7,000 requests a second.

| client | server | p99, ms |
| --- | --- | --- |
| The script's | One that does nothing | 2,048 and 3,485 |
| The script's | Tercet, before and after | 3,258 and 2,353 |
| The same requests on raw sockets | Tercet, before and after | 278 and 285, with the core 94 and 91% busy |

## A guest that stayed 20 s behind

In the fleet, a guest with two slowed hosts was still 20 s behind a minute after they had recovered. We gave one guest 5,000 requests a second, and delayed two hosts' links by 100 to 200 ms for 30 s.

| client | 20 s after the hosts had recovered | requests open at the gateway |
| --- | --- | --- |
| 1,024 connections, no pipelining | About 1,000 requests a second reached the gateway, and the rest gathered in the client. | 2,500 |
| Room for 32,768 requests | All 5,000 were served, each in 2,066 ms. | 12,500 |

**The queue stood in the client, and the leak meter caused it.** Within 10 s the guest owed 93 bits, so every reply waited 2 s, and would for four minutes. A client can then send only its connections' worth in each 2 s, and one that gives a try 2 s repeats them all. The gateway refused nothing.
The fleet's run kept no such figures, so this shows a way to that outcome, and not that it was the fleet's.

## What was tried

These figures are from `MeteredOverload`, in exact time.

| change | outcome |
| --- | --- |
| Strictness outlasts a long flood by up to 2 s | Not kept. A burst that is repeated after its `Retry-After` would be trimmed to a tenth. |
| The same, up to 960 ms | Kept. After a lull of 0.7 s the p99 stays under 250 ms. A longer lull still lets in 0.9 s of work. |
| Counting refusals with no gap as a flood | Wrong. Light bursts were refused in part, and so kept the budget strict for good. A flood is now an offered rate above the limit. |
| [A stall's queue does not count against growth](bugs/stalls-kept-a-limit-down.md) | Not kept. The load came back after 22 s, in place of 302, but real guests on a shared core then owed 20 to 40 bits more. |
| A cut waits only for what the hosts cannot have run since the flood began | Not kept. The p99 of the first 3 s fell from 1.52 to 1.00 s, but 9 seeds of 240 then took over 10 s to get their load back, in place of 1. With a margin of 128 ms it was 1.26 s, for a bit more of debt. |
| With a spent meter, growth with a period of 24 s, in place of 8 | Not kept. The steady p99 fell only from 5.9 to 4.8 s. With 28 s, the load no longer came back in half a minute. |
| With a spent meter, a cut that allows for a queue of 2 s, in place of 512 ms | Not kept. Cuts then fell below the capacity, as they should, but the p99 was 7 s and 92% was served, against 5.9 s and 98%. |

## What stands in the way

- **A spent meter.** The gateway may then learn nothing of its hosts until two are over 2 s late. At three times the capacity that takes 3 s, by when 9 s of work are admitted. The first p99 was 7.5 to 8.3 s under every rule above. To admit less would be to refuse for a debt, which promise 4 forbids, and to ask sooner would raise the bound.
- **The first second.** A cut needs a queue that has stood for a quarter of a second, or every stall would bring one. Requests that are admitted meanwhile take 1.3 to 1.8 s.
- **First bursts on slow hosts** are [as before](one-budget-for-admission.md#two-expected-failures-that-still-fail).
