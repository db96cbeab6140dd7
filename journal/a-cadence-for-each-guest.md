# A fixed tick, or one for each guest

Since replaced: see [even ticks for quiet guests](even-ticks-for-quiet-guests.md).

## The problem

A batch costs twelve messages and six syncs, however little it holds. A guest at 500 requests/s has about one request in each 2 ms tick. Across
machines that was 3.0 messages a request, and at 60 hosts 81% of outputs missed their tick, since a round trip under load took longer than a tick.
Most guests are that quiet. But busy guests need the short tick for a p50 under 10 ms.

## What was built

A guest that gets under 2,000 to 3,000 inputs a second is sealed on every third tick. The choice follows only the count of its own inputs, in fixed windows, so no
host can move it. The fixed tick is 9ae949e, and is still there as `--quiet-tick 2ms`: both are one mechanism.

`benchmarks/cluster/run light`, at cfef3b8, on a quiet machine, three rounds:

| quiet tick | replies per CPU-second | messages a request | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 2 ms (fixed) | 2,748, 2,783, 2,666 | 2.7 to 2.9 | 8.8 | 15, 16, 15 |
| 4 ms | 3,589, 3,443, 3,417 | 1.8 to 1.9 | 11.2 | 15, 16, 112 |
| 6 ms | 3,876, 3,740, 3,526 | 1.4 | 16.3 | 21, 21, 21 |

At 100,000 requests/s, where the disk is saturated and batches grow by themselves, the first version gained only 3 to 6%. Putting a quiet guest's outputs on the same
6 ms grid as its seals, and not waking replicas that have nothing to do, gave 2 to 7% more.

## The choice

6 ms: 36% more replies per CPU-second than the fixed tick, and each round trip has 6 ms instead of 2. **It costs a quiet guest 7 ms**, and leaves
only 4 ms under the bound of 25 for p99. On a network that adds more than that, use `--quiet-tick 4ms`, or 2.

## Three ways in which it could have leaked

1. A desk also wakes between turns, for instance because a slow host needs watching. If such a wake sealed the waiting inputs, a host could choose their anchor. So
   only inputs from before the last turn start a batch. The fixed tick had a narrow form of this, which nobody had noticed.
2. When a guest becomes busy its delay shrinks. An empty entry, whose existence depends on the hosts, might already hold the anchor that the next batch would get. So the first busy
   turn waits until all such anchors are past, whether or not they were used.
3. A batch that overflowed was sealed at the desk's next wake. [A second reader](a-second-reading.md) found that one.

A change of cadence does tell a guest its own rate of requests, which it knew. It was not attacked as a channel.
