# What the mends cost on a request's path

Commits 9f02c04a and 01432e14 ran alternately, three times each, on a machine of 32 cores that did nothing else. Nothing was tuned.

```sh
benchmarks/cluster/run everyday --seconds 20
benchmarks/cluster/run busy --scale 0.5 --seconds 20
```

| | replies per CPU-second, 9f02c04a | with the mends | p99 in ms, 9f02c04a | with the mends |
| --- | --- | --- | --- | --- |
| `everyday` | 3,332, 3,320, 3,197 | 3,519, 3,024, 3,146 | 22.0, 21.8, 22.0 | 21.8, 22.0, 21.8 |
| `busy --scale 0.5` | 16,301, 15,099, 15,445 | 15,739, 14,317, 15,047 | 24.6, 26.9, 28.0 | 24.3, 25.1, 25.6 |

By the medians a reply costs 5% and 3% more CPU. The ranges overlap, so that is only a rough size. The p99 is no worse, and `everyday` takes 5% more memory.
[Guests in JavaScript](../docs/javascript.md) pay far more. So did [those that write to many pages](scattered-writes-cut-a-guests-speed.md), until that was mended.

## Again, with the later mends

Commits 9f02c04a and 4dcd5798 ran in the same way.

| | replies per CPU-second, 9f02c04a | with the mends | p99 in ms, 9f02c04a | with the mends |
| --- | --- | --- | --- | --- |
| `everyday` | 3,589, 3,458, 3,416 | 3,406, 3,067, 3,339 | 21.8, 21.8, 21.8 | 21.8, 22.0, 21.8 |
| `busy --scale 0.5` | 16,927, 15,457, 15,757 | 15,703, 14,387, 14,936 | 25.6, 26.1, 25.6 | 25.3, 28.5, 25.8 |

By the medians a reply costs 4% and 5% more CPU, and it cost more in each of the six pairs. The median p99 is the same within 0.2 ms.
