# Tick, delay and grace: latency against leak

## The problem

The starting design guessed a tick of 2 ms, a delay of 4 ms and a grace of 25 ms. Tick and delay cost latency. Did they buy anything?

## The sweep

`benchmarks/leak/sweep --symbols 400` at 9b65fbd: pauses of 50 ms, second-copy release, a busy probe, all on one machine. That machine was shared,
so the clusters ran at real-time priority with their data in memory, and a sync cost nearly nothing. Times are milliseconds. Each row is one run, in which
a decoded share is good to about 6 points either way. [docs/timing.md](../docs/timing.md) explains the channels.

| tick | delay | grace | p50 | p99 | late medians | missed ticks | KS (a) | decoded (a), (b), (c), (d), (e) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 | 25 | 4.2 | 5.4 | 0 of 34245 | 3288 | 0.007 | 57%, 65%, 65%, 55%, 46% |
| 2 | 2 | 25 | 5.7 | 6.8 | 0 of 17864 | 38 | 0.002 | 48%, 58%, 61%, 54%, 47% |
| 2 | 4 | 25 | 7.8 | 8.8 | 0 of 18154 | 261 | 0.005 | 51%, 57%, 60%, 47%, 52% |
| 2 | 8 | 25 | 11.7 | 12.8 | 0 of 18341 | 140 | 0.005 | 47%, 53%, 50%, 51%, 45% |
| 4 | 8 | 25 | 14.8 | 16.7 | 0 of 9256 | 278 | 0.003 | 55%, 46%, 55%, 48%, 52% |
| 2 | 4 | 2 | 7.7 | 8.7 | 10 of 18389 | 442 | 0.003 | 48%, 54%, 60%, 42%, 54% |
| 2 | 4 | 6 | 7.7 | 8.7 | 0 of 18115 | 252 | 0.006 | 51%, 53%, 57%, 50%, 50% |

## What it says

- **A reply takes about the delay plus one and a half ticks**, and a little more.
- **No setting moved the guest's clock** by a distance of 0.01.
- **A tick of 1 ms is too short even here.** Ten times as many outputs missed it, and replies leaked the most.
- **It is not clear that more delay closes the leak in replies.** That comes from jitter inside the tick. The two rows with a delay of 8 ms look better, but by little
  more than the noise. Scheduled release closes it, for 10 ms.
- **Grace is free, and a small one is not safe.** At 2 ms healthy hosts proposed late even at real-time priority. We had expected that to show
  in the decoder, but 10 late medians in 18,389 were too few.

A delay of 2 ms looks like a free 2 ms here, and that is an artefact of the setting: it leaves one tick for two round trips and two syncs. Between real machines,
with round trips of 2 to 3 ms under load, 79% of outputs missed their tick at the defaults, 38% with a delay of 8 ms, and 1.2% with a tick of 4 ms as well, at a median
latency of 17 ms (c8eeb9c, 60 hosts).

Nor does 25 ms of grace cover everything. With compilers saturating the machine and its one disk, 5,085 of 117,170 medians were late. All hosts stalled
together, which is no leak from one of them, but it is what the counter is for.

## The choice

The defaults stay. On a slower network, raise `--tick` and `--delay` until `missed_ticks` is near zero.
