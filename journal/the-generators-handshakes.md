# The generator's handshakes

Over HTTP/1.1 with TLS, `tercet bench` got 138 replies a second of the 100,000 that it offered to a fleet. The fault was the generator's.

A request that found every connection busy opened another, and waited on that one. A handshake costs about as much as a hundred requests, so replies fell behind and more requests opened connections.
Once the handshakes took longer than a try's 2 s, each timeout closed a connection that was half made, and the repeat began a new one.

All figures here are from one shared machine of 32 cores, at a load average of 13 to 52: 24 hosts, four gateways, 60 guests, 3 s of warm-up and 5 s measured. Each is one run.
Connections are those that the whole machine opened meanwhile.

| | offered a second | replies a second | p99, ms | retries | never answered | connections |
| --- | --- | --- | --- | --- | --- | --- |
| 9deb3af | 60,000 | 40,958 | 8,126 | 388,186 | 35,435 | 77,530 |
| two handshakes at once for each guest | 60,000 | 59,976 | 21 | 0 | 0 | 2,581 |
| eight | 60,000 | 60,287 | 21 | 0 | 0 | 5,092 |
| 9deb3af | 100,000 | 11,009 | 11,285 | 1,883,293 | 581,573 | 129,076 |
| two | 100,000 | 111,011, still catching up | 1,589 | 1,155 | 0 | 7,942 |

We chose four, between the two that worked. The other requests wait for whichever connection is free first. They are still made at their own times, and their wait counts as latency.
Without TLS nothing is limited, since a connection then costs little, and benchmarks such as `machine-loss` mean to open many.

## That was not enough

At a load average near 50, two runs with that limit still fell to 21,000 and 24,000 replies a second, with 1.2 million retries each. One of them had no fault until its sixth second, and was behind from its first.
A gateway's handshakes yield to other work, so connections came slowly, and requests waited over 2 s in the generator's own queue.
Each then timed out unsent, was repeated, and counted as a reason to try another gateway, which needed more handshakes.

Now a waiting request times out only when the gateway has answered nothing for that long. This replaces the rule that only restarted its timeout when it was sent.
We could not call up that load again, so we made a queue on purpose: 12,000 requests a second to 12 guests, with ten connections each and a timeout of 500 ms.

| two runs each | replies a second | retries | never answered |
| --- | --- | --- | --- |
| the limit alone | 8,842, 8,820 | 366,980, 375,548 | 1,487, 1,668 |
| and no timeout for waiting | 7,358, 7,176 | 0, 0 | 0, 0 |

The first row's rate is probably higher because its clients strayed to other gateways, where they had ten more connections.
With both changes, 60,000 a second went through a pause of one gateway for 2.5 s with every reply right. So did the limit alone, at a load of 31.

## Nor was that

Two later runs at 100,000 a second, at a load average of 65 to 82, got 10,469 and 43,169 replies a second. Between them HTTP/2 got 99,972, so the cluster was not to blame.
The run began 200 ms after the streams were made, whether their connections were open or not. It began behind, and then opened all 10,000 that it was allowed in order to catch up.

So the run now starts once the connections are open. At first that helped little, with a p99 of 996 and 754 ms: under the limit, the requests that were meant to open connections reused the first few. Now each opens its own.
Two runs then got 100,060 and 100,040 replies a second, with no retry and a p99 of 143 and 22 ms. The load average had fallen to 19 by then, so this does not show what happens at 70.

Pipelining would avoid the handshakes, but real clients do not pipeline. Resuming TLS sessions would only make them cheaper, and gateways do not offer it. Neither was tried.
