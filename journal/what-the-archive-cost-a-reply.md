# What the archive cost a reply, and three other small things

## The problem

One run had given the ledger in C 9,572 replies per CPU-second, against 377a8be6's 10,633. The clock's benchmark `wait` had gone from 1.42 to 2.65. And `busy --scale 0.5` missed its p99 of 25 ms with no slip.

We expected one cause, format 4's longer path through the engine. That was wrong. Two small clusters, one of each build, ran side by side on five cores of a busy machine under `perf`. These are samples for `everyday --scale 0.2`:

| | 377a8be6 | this code |
| --- | --- | --- |
| hosts | 34,286 | 33,164 |
| gateways | 11,985 | 13,128, of which zstd 414 |
| the archiver | | 824 |

So hosts had lost nothing, and the difference is the archive. With three busy guests, zstd was 5.5% of the gateway, and the archiver 4% of all nodes, over half of that in the kernel.

## Each change by itself

Runs of 10 s on quiet virtual machines of 32 cores, alternately within each table, with every reply checked. A figure in brackets is from a run in which the hypervisor took two cores or more.

**Fewer frames for archivers.** [Packing at 32 KiB](a-gateways-tail.md#packing-for-the-archive) also *sent* at 32 KiB, so one busy guest had its archiver wake and sync on nearly every tick, like a fourth host. Packed entries now gather in the link until they weigh 512 KiB, the period ends, or something waits for them. With one guest at 5,000 a second, side by side on the busy machine, the archiver's samples fell from 1,713 to 589. With all of this entry's changes that cluster gave 1.01, 1.02 and 1.03 times the replies per CPU-second, which is still 0.91, 0.94 and 0.93 of 377a8be6's.

**Packing just after a tick's frames have left.** It had run in any poll, and the poll after a deadline comes before the replies are handed to the client threads. The period's timer fell anywhere. The core thread has about 3 ms with nothing to do after it seals, so both now run there. We chose that over another thread, which would cost a wake-up, and would have to keep a feed's messages in order.

| p99, ms | `busy --scale 0.5` | `everyday --gateways 1` |
| --- | --- | --- |
| in any poll | (47.4); 27.4; 26.9 | 25.3; 27.7; 30.0 |
| after the frames | 26.1; 25.6; 28.5 | 25.6; 24.8; 25.8 |
| that, and a client thread is full at 256 connections | (67.8); 22.9; 22.7 | 23.9; 24.3; 27.1 |

So it gains 1 to 2 ms at the median, which is within the spread, and it was not what made `busy` miss.

**A client thread is full at 384 connections, and not at 1,024.** Five busy guests have 625, so one thread served them at half a core. By our reckoning, 200 replies take it 3 ms to write, and it is then late in reading for the next tick.

| full at | `busy --scale 0.5`: p99, ms | per CPU-second | `uneven --scale 0.5`: p99, ms | per CPU-second |
| --- | --- | --- | --- | --- |
| 1,024 | 26.1; 25.6; 28.5, from above | 13,616; 13,514; 13,179 | 22.7; 22.5; 22.5 | 7,861; 8,275; 8,297 |
| **384** | 22.9; 23.4; 23.4 | 13,227; 13,017; 14,154 | 22.2; 22.2; 22.2 | 7,758; 7,711; 7,540 |
| 256 | 22.9; 24.6; 22.9 | 13,106; 12,563; 13,341 | 22.2; 22.5; 22.5 | 7,467; 7,718; 7,262 |

This is a real trade: `uneven` pays 7% for a thread that it does not need. We took it, because a run over 25 ms does not count at all. One gateway for all of `everyday` still misses, at 25.6, 27.1 and 63.2 ms.
To go by a thread's load would be better than either, but connections are opened before their load comes, and cannot move between threads.

**The engine's idle step.** Format 4 worked out a guest's limits on calls several times in each step, and decoded its last fill. GCC 12 also copied two empty `const auto` optionals through the stack, and stalled on both. Without those, `wait` went from 1.81 to 1.18 on a busy machine. No count changes.

**Copies.** GCC 12 compiles `std::ranges::copy` from constant bytes to a loop over single bytes. Nine copied replies, headers, store values, JSON's strings and cold pages. The one in `Emitter::emit` was 0.4% of a busy host. We did not time the others.

## Not tried

| | why not |
| --- | --- |
| A faster level of zstd, or LZ4 | By the profile, about 1% of `busy`, for a larger archive. |
| Huge pages for the index of keys | Its prefetch is 2% of a busy host, probably for the walk of the page tables. But hosts must not grow. |
| Pricing `chase 512 pages` | `chase 512 KiB` is as slow, and that is the real second-level cache, which [the wider model](a-wider-cache.md) takes to be free. |
| [Waking hosts by the clock](pinning-loops.md#not-kept) | Still the best next step, at 10% of `everyday`. It changes when a late frame is read, and so the slips, which is no change for the eve of a release. |

## The distance left

[The release](../docs/performance.md) has 44 to 48% of the roofline of 6,800, 17,000 and 30,000. The aims of 1.5, 1.35 and 1.25 times 377a8be6 are missed. Its hosts are cheaper than that build's on `everyday`, by a sixth, and its gateways are a fifth dearer. So the gateway is where to look next.

The first series on the release lost up to 4.7 cores to the hypervisor in many runs, which left `uneven` with no undisturbed pair. So we ran `uneven` and `busy` twice more, and `churn` and `lost-hosts` once more, on another machine. The page lists every run.
An earlier build's `churn` had 22.0 and 22.6 ms in runs of 30 s, against 27.9 and 21.9 without an archiver, so we no longer blame the archive there. `lost-hosts` had 36.2 and 32.6, against 24.8 and 24.9.

A rehearsal of the languages, on five cores for each cluster and before the last changes to admission, ended twice with a request that was never answered: Go with RS256, and JavaScript as machine code. The published runs have ten cores and 20 s in place of 30, and so do not show that this is mended.
