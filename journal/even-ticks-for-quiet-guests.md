# A fixed tick, or one for each guest, again

[Offers](proposing-in-advance.md) made a tick of 5 ms quick enough for busy guests, so we removed [the first cadence](a-cadence-for-each-guest.md), with its rate windows and its two delays.
But every host of the uneven load still synced on every tick, for batches of one or two inputs.

## What was built

Fewer than 16 inputs are sealed only on an even tick. There is no rate and no mode. A host whose guests are all quiet sleeps through the odd ticks.
An input that has waited for a poll is sealed on the next tick, odd or even, so none waits twice, and the slowest reply is no slower than before.

The fixed tick is adca5d3, and the cadence 240829c. The uneven load, alternately, 8 s each, on a 32-core Intel machine:

| | replies per CPU-second | syncs a host and second | frames a request | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| fixed | 8,815, 9,143, 9,017 | 195 | 0.82 | 10.3 | 21, 20, 19 |
| even ticks | 10,259, 10,175, 10,309 | 148 | 0.59 | 11.4 | 80, 19, 19 |

We kept it: 14% for a millisecond at the median. The 80 ms was not explained. Stalls like it came now and then in other builds too.

Twice as much now happens on an even tick, and missed ticks rose from 14% to 18%.

## What it could leak

The threshold is a cliff. A client that waits for each reply feels the hosts' jitter, and its request may be the sixteenth, which moves the other fifteen by a tick.
That needs a guest near 3,200 requests/s. `tercet leak` sends its probe about 4,000. We did not attack the cliff itself.
