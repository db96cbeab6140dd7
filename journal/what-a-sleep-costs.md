# Sleeps, copies and the allocator

## The problem

The release gave 0.90 to 0.94 of [0.3.0's](the-baseline.md) replies per CPU-second, and the aims were 1.35 to 1.5. We looked for changes of structure, since [small ones](what-a-dense-reply-costs-a-host.md) had not been enough.

## How we measured

Two clusters ran at once, on half of a 32-core AMD machine each, for 7 s, and changed halves between three rounds. The hypervisor took up to 10 cores in some runs, so compare only within a pair.
Pairs marked *crowded* shared eight cores with compilers. Bursty loads need `--seed`: without it two runs differ by a tenth in rate, and a quiet cluster's cost for a reply follows that.

## Why it was dearer than 0.3.0

We profiled both releases at once, with 40 quiet guests on nine hosts and three archivers, on crowded cores. The figures are µs a reply, of one pair.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Hosts | 283 | 281 |
| Gateways | 175 | 178 |
| Archivers, which already wrote once | 20 | 26 |
| The controller | 6 | 10 |

No function of a host or a gateway had grown by 2 µs, and the hosts here have the changes below, which are worth about 3%. So the request's own path had hardly changed. The loss was [the archive's bytes](an-archive-that-is-not-compressed.md), which were no longer compressed and [were written twice](an-archiver-that-writes-once.md), and a controller that does more in each round.
The 10% that the hosts seemed to have lost on `everyday` did not show. Those runs had different seeds, and 0.3.0's own three differed by 11%.

## What was kept

| change | its own gain |
| --- | --- |
| A gateway copies with vector instructions, and not with `rep movsb` | The copy itself: 2.9 to 41 GB/s. With the shared thread below, which `dense` hardly uses, its gateways took 24.1, 34.6 and 24.6 µs against 25.0, 35.3 and 25.5, with one archiver |
| A guest with little to do waits for the tick's other frames | Hosts of quiet guests, crowded, with six links each: 209, 191 and 214 µs against 216, 212 and 222. With three: 181 against 188. With two: nothing. Three disturbed pairs of `everyday` gave 340, 272 and 361 against 320, 272 and 376 |
| One thread syncs and runs the guests if both should take under 2.5 ms | A stronger form gave the hosts of `busy` 44.7, 52.9 and 40.2 µs against 46.7, 53.9 and 42.4, with a lower p99 |

**The copy.** Seven tenths of the time in `memmove` was one instruction. On Zen 4, `rep movsb` falls from 45 to 2.9 GB/s if the copy begins 1 to 31 bytes further into its page than the original. The C library avoids it from version 2.39, and Debian 12 has 2.36.
With mimalloc every large buffer begins a page, so a batch that is copied behind a header of a few bytes always meets that case, once or twice for each of six links. An earlier profile had blamed cold memory, and had proposed to seal records straight from the batch. One setting does the same.

**The turn.** The stronger form used one thread whenever either job was under 1.5 ms, and called workers after 2 ms in place of 1. In two quiet pairs it gave the hosts of `dense` 7% too, but the p99 went from 22 to 29 ms, with more slips. That build also had the shared client thread, which may be to blame, so this is worth another try. The kept rule goes by the sum, which `dense` exceeds, and was not measured by itself.

## What was not kept

| option | what it gave | why not |
| --- | --- | --- |
| While client threads doze, one thread takes the turns of all ([the patch](patches/one-thread-for-quiet-loops.patch)) | A quarter fewer sleeps of those threads. Gateways on `everyday`: 188, 135 and 228 µs against 182, 139 and 241. On `uneven`: 62, 57 and 55 against 63, 59 and 57 | It is 1% of a reply, for 300 lines of concurrency. Even one thread for all connections gives only 3%. We had expected 7%, from a profile of an overloaded machine, on which the client had opened twice the connections. |
| A link's reader sleeps until most of a long message has come ([the patch](patches/wake-for-whole-messages.patch)) | Archivers slept half as often, and took 0.6 µs less, in each of three crowded runs | It is 1%, and a wrong count would hang a link. |
| mimalloc on huge pages for hosts | Hosts of `busy`: 45.9, 51.9 and 39.8 µs against 48.4, 55.1 and 41.5. Of `everyday`: 2% more, 2% less and 3% less. Crowded: 7% less, twice | It is 3% of a reply at best. Each host takes 15 MiB more, and each thread keeps what it once needed, which [we had cured](what-grew-in-the-hosts.md). |
| The C library's heap on huge pages | Hosts, crowded: 1 to 3% less | The first 3 MiB, where the lasting objects lie, stay in small pages. |
| Buffers for messages in whole pages | A model of a host's heap: 2.7 to 2.0 µs a batch. Nothing in a cluster | Two thirds of `_int_malloc`, which is 2.5 µs of a dense reply, is a walk through the sizes of the holes that freed batches leave. Small objects soon make those sizes odd again. |
| mimalloc gives memory back after 10 s, and not 25 ms | Nothing | |

## Not built

**Hosts that wake by the clock** would save a sleep and an interrupt in each turn: by our count 5% of `everyday`, and 1% of `busy`. A host cannot tell a late frame from none, so it must either listen, and be woken by the next tick's first frame, or leave a late one for 8 ms.
We looked for a way to let only late frames wake it. TCP's urgent flag cuts reads short, and the last release would lose a byte. A second connection loses the order. Padding past a low-water mark makes every other message 32 KiB long. None covers a delay in the network.

**A gateway's guests on few hosts** would take two fifths off the frames of `everyday`. It makes tenants share both a host and a gateway, which placement avoids. So does filling fewer gateways.

**A fixed dictionary for headers** would take 190 of a dense entry's 950 bytes, and by estimate 3% of its cost. It changes replicated state, and every reader of a request's headers. It matters more where a gateway's link is the limit, as in [the fleet](../docs/performance.md#the-fleet), since each byte is sent six times.

**A build that is trained on a profile** gave a prototype 5%. GCC's profiles belong to one batch of sources, so a committed one goes stale with each new file, and training during the build is not reproducible.

## What stands in the way

These are profiles of the code before this page, on crowded cores, in µs a reply. `dense` ran at a fifth of its size, and `everyday` had its files in memory, which spares its hosts about 35.

| | `dense`, hosts | `everyday`, hosts | `everyday`, gateways |
| --- | --- | --- | --- |
| The kernel: sleeps, sockets and the disk | 7.7 | 51 | 54 |
| The interpreter | 8.2 | 21 | |
| The rest of our code | 10.1 | 59 | 38 |
| The C library and the allocator | 5.6 | 23 | 12 |
| Hashes | 2.1 | 7 | 2 |

Outside the interpreter no function of ours has 2% of a reply. A dense request's client thread spends a third of its time in nghttp2, and one of `busy` two thirds in the kernel, for one read and one write.
The kernel and the interpreter alone take 126 of `everyday`'s aim of 232, and 161 with a disk. The rest is cold: a host's `malloc` takes about 600 ns there, and a copy of 3 KB from memory 900.
Each of the options above is worth 1 to 5%, and the aims need a third off. We know of no way to them that keeps the tick, the sync in each tick, the interpreter and placement's rules.

## The result

[The manual](../docs/performance.md#what-a-reply-costs) had every run of 104d239a, on a quiet machine with one disk. `everyday` gave 1.04 times 0.3.0's replies per CPU-second, `busy` 0.98 and `uneven` 0.93. Before, they had given 0.90, 0.92 and 0.94. `dense` failed again in all six runs.

**The tail became worse.** `busy` had 196 to 273 slips and a p99 of 86 to 255 ms, and `uneven` had 697 to 922 and 32 to 39 ms. At 3b8ced41 both had a p99 of about 23. We did not find the cause. Three changes since then could be it: the fixed deadline, the archivers' batches of 1 MiB that are synced on the hosts' disk, and the short turn on one thread.
In the pairs above, the stronger form of that last one gave `busy` fewer slips, and `dense` more. The gateways of `busy` also took 5 µs more than 0.3.0's, perhaps because a client that waits longer opens more connections.

**The mistake** was the same as last time: the changes first met at full size in the final measurement. Next, run `busy --scale 0.5 --archivers 3` without each of the three.

The cause on `busy` proved to be [the batches of 1 MiB](an-archiver-that-writes-once.md#batches-of-1-mib-were-a-mistake), and [an earlier manual](speeds-that-left-the-manual.md) had the runs of 803c9262, with 128 KiB, in which `busy` gave 0.98 (0.96 with its one disturbed run) with a p99 of 25 to 31 ms, and `uneven` 1.00 with 28 to 31 ms.

The rest of that tail was [archivers' writes that came all at once](an-archiver-that-writes-once.md#two-files-at-a-time). With that fixed, [the manual](../docs/performance.md#what-a-reply-costs) has ratios of 1.01 on `everyday`, 1.08 on `uneven` and 0.97 on `busy`. Runs of one build differ by a tenth, so none of those is a gain or a loss. A last profile of `busy` was as flat as the others: copying, the largest item outside the kernel, had under 4% of the busy samples.

`dense` is served with its files in memory, at 1.12 times 0.3.0's replies per CPU-second, and at 1.27 times as machine code. On the one disk it failed in both new runs. There 0.3.0 writes 600 MB/s and already has a p99 of 150 to 550 ms, and this release adds an archive that is not compressed. So bytes stand in the way: six copies of an entry of 950 bytes, 100,000 times a second.
