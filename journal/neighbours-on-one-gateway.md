# Guests that share a host go to the same gateway, where the load allows

## The problem

A frame carries all that one gateway has for one host in a tick. Two guests on a host share their frames only if they
also share a gateway. That saves messages, but it ties the two together once more: one gateway's crash or hiccup reaches both.

## What was tried

Both choose among the gateways whose load is within a tenth of the least. "Together" takes the one with the most of the
new guest's neighbours, and "apart" the one with the fewest. Commit 739bc60 has both, behind `kNeighboursTogether`. They were
built at 5ced53c, and run alternately with `tercet bench --bodies 500 --duration 10s` on 4 gateways. Every reply was right.

| load | choice | gateway-host links | neighbours on one gateway | messages per request | replies per CPU-second |
| --- | --- | --- | --- | --- | --- |
| 30 hosts, 40 guests, 40,000/s, even | together | 67 to 68 | 38 to 45% | 1.39, 1.03, 1.02 | 6,052, 7,272, 8,806 |
| | apart | 99 to 102 | 9 to 11% | 1.43, 1.48, 1.07 | 6,458, 6,679, 8,501 |
| 60 hosts, 200 guests, 20,000/s, Zipf | together | 186 to 191 | 40 to 43% | 2.91, 3.45, 3.33 | 3,240, 3,033, 3,085 |
| | apart | 236 to 237 | 18% | 3.90, 3.74, 5.62 | 2,764, 3,008, 2,237 |

The machine was shared and overloaded, with a load average of 60 to 105 on 32 cores. The links are exact. The other figures are
noisy, and latency was too noisy to compare. Together had fewer messages in all six pairs and less CPU in five, by about a tenth
at the median.

## The choice

Together. The gain is small because each guest has three hosts, and no split of the guests keeps many of them on one
gateway. But apart buys little. A gateway has just as many guests either way, so its crash touches as many, and as many can
watch each other through it. Apart only makes it rarer that one neighbour has both a host and a gateway in common with a guest.
We did not measure whether such a neighbour learns more than one with only the gateway.

Later, "together" was kept only for guests of one tenant: see [keeping tenants apart](keeping-tenants-apart.md).
