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
[Guests in JavaScript](../../docs/languages.md#javascript) pay far more. So did [those that write to many pages](scattered-writes-cut-a-guests-speed.md), until that was mended.

## Again, with the later mends

Commits 9f02c04a and 4dcd5798 ran in the same way.

| | replies per CPU-second, 9f02c04a | with the mends | p99 in ms, 9f02c04a | with the mends |
| --- | --- | --- | --- | --- |
| `everyday` | 3,589, 3,458, 3,416 | 3,406, 3,067, 3,339 | 21.8, 21.8, 21.8 | 21.8, 22.0, 21.8 |
| `busy --scale 0.5` | 16,927, 15,457, 15,757 | 15,703, 14,387, 14,936 | 25.6, 26.1, 25.6 | 25.3, 28.5, 25.8 |

By the medians a reply costs 4% and 5% more CPU, and it cost more in each of the six pairs. The median p99 is the same within 0.2 ms.

## A third time

Commits 9f02c04a and c6fdb1d4 ran in the same way.

| | replies per CPU-second, 9f02c04a | with the mends | p99 in ms, 9f02c04a | with the mends |
| --- | --- | --- | --- | --- |
| `everyday` | 3,503, 3,516, 3,227 | 3,361, 2,927, 3,077 | 22.0, 21.8, 21.8 | 21.8, 25.3, 22.0 |
| `busy --scale 0.5` | 15,715, 15,481, 15,993 | 14,054, 14,990, 14,428 | 24.3, 26.3, 26.3 | 26.6, 24.6, 27.1 |

By the medians a reply costs 14% and 9% more CPU, and the p99 is 0.2 and 0.3 ms longer. The guests slipped 70 times in the six runs, against twice. That was not traced.
In a second series, beside e557f2f1, the first pair was disturbed from outside. In the other two a reply cost 2 to 8% more than at e557f2f1, and the guests slipped four times, against none.

## A fourth time

Commits 9f02c04a and 56956100 ran in the same way.

| | replies per CPU-second, 9f02c04a | with the mends | p99 in ms, 9f02c04a | with the mends |
| --- | --- | --- | --- | --- |
| `everyday` | 3,400, 3,232, 3,568 | 2,986, 3,233, 3,159 | 22.0, 22.0, 21.8 | 22.0, 21.8, 21.8 |
| `busy --scale 0.5` | 14,704, 15,074, 16,097 | 14,073, 14,751, 14,737 | 31.2, 25.8, 26.1 | 31.2, 24.6, 24.6 |

By the medians a reply costs 8% and 2% more CPU, and the p99 is no longer. The guests slipped 38 times with the mends, and 28 times without.
