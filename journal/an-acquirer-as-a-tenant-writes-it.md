# An acquirer as a tenant writes it

The aim was 1,000 payments a second in Go and 200 in TypeScript, through four faults. **Both were missed.** The script is `benchmarks/acquirer/run.mjs`.

## What a payment counts

| | by `tercet usage` | by `tercet run --profile` |
| --- | --- | --- |
| Go, as first written | 1,670,000, at 25/s | 2,140,000, with 120 clients |
| With `GOGC=400` | | 1,900,000 |
| And `tercet.Transport` named, in place of the default that hands over to it | 1,500,000 and 1,580,000, at 100/s | 1,850,000 |
| TypeScript, with jose | 3,510,000 and 3,850,000, at 10/s | 3,990,000, with 30 clients |

1,000 a second would allow 832,000. Of Go's first profile, 325,000 are the host's charges for two calls, a signature and two commits. Allocation takes 323,000, collection 261,000, and JSON 260,000.
Of the collection, 160,000 read the stacks of payments that wait. `poll_oneoff` takes 156,000, we guess because each poll names every open connection. No single item closes the gap, so we kept the standard packages.

## What held

Every node, the clients and the mocks shared four cores of a machine with a load of 30 to 110. These are single runs, and say little of an idle machine.

| | outcome |
| --- | --- |
| Go, 100/s | All right, twice. Before upgrades overlapped, most payments from the changed secret on were refused at first. Afterwards none was, but for the killed gateway's. The guest was slowed to 494 and 416 mips. |
| Go, 200/s | It fell behind for good, twice. In one run it was slowed to 104 mips. |
| TypeScript, 50/s | All right, but half were refused at first, in the steady stage and in the upgrade alike. |
| TypeScript, 100/s | It fell behind for good. |

On such a machine the controller replaces a late seat every few seconds, and the learners take more of the cores that were lacking.

## Wrong turns

- **An upgrade from Go to TypeScript kept `--listen`.** It took over, and then took no request. Such a module is now refused.
- **The timer repeated a charge every 10 s**, with a timeout of 8 s. A slowed guest spent its clock on repeats. It now backs off.
- **The script waited for no learner to exist** before each fault. With four clusters on four cores, that never came in one. It now waits for a new reply, and for the killed host to be replaced.
- **Any refusal during the upgrade was to fail the test.** In another of those four, 39 got "the guest cannot take requests just now". The steady stage gets that too when hosts starve, and a client cannot tell why. So only the benchmark fails on it.

## The stall, traced

The benchmark now judges each payment as far as it got. A stalled run at 300 a second had no wrong answer among 14,351. Blames had taken its guest to 8% of its speed, seven healthy seats were replaced, and [refusals were on or off](one-budget-for-admission.md).

**Go could also run out of memory**, with 23 MB of heap in 128 MiB, and every open payment then got 502. Before 1.24 it takes 8 MB for each arena of 4. We saw that only once the SDK's stacks had grown and 1,024 requests could be open, so whether it ended the one run that had no verdict is not known.

| Go, by `tercet run --profile` with 350 clients | instructions |
| --- | --- |
| With JSON by the host, and the wider model of the cache | 1,330,000 |
| Calls are paced to 10,000 a second, and no longer charged 100 µs each | 1,070,000 |
| `gcshrinkstackoff`, not kept, since the SDK's stacks became small again | 1,010,000 |

We had guessed that `poll_oneoff` cost so much for its connections. It was the outbox's call and two commits, which are charged to whatever the guest waits in.
