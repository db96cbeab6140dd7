# What the fixes of withdrawals, restores, bounds and languages cost

They cost the main job nothing that can be measured. `benchmarks/results/measure everyday busy` ran on 2ed03f7a and on 8dc03e5c in turn, three times each, on 32 cores with one disk.

| load | build | replies per CPU-second | p99 in ms | cores stolen |
| --- | --- | --- | --- | --- |
| `everyday` | before | 2,591, 2,875, 2,680 | 22.2, 22.0, 22.0 | 0.03, 0.01, 0.03 |
| `everyday` | after | 2,812, 2,732, 2,784 | 22.0, 22.2, 22.2 | 0.02, 0.02, 0.03 |
| `busy` | before | 11,429, 11,870, 10,921 | 23.9, 23.2, 29.1 | 0.29, 0.19, 0.75 |
| `busy` | after | 12,145, 11,599, 10,801 | 23.2, 23.4, 56.1 | 0.05, 0.35, 1.88 |

The two runs that missed 25 ms had the most stolen CPU. Neither load makes calls, so the cost of unpacking responses and shaking hands on other threads is not measured.
