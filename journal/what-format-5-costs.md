# What format 5 costs

All the mends together cost 3 to 5% of the replies that a CPU-second gives. Nothing was tuned, and no mend was measured alone.

7e8ce1c3 and 4e8a8263 ran alternately, three times each, on an otherwise idle virtual machine with 32 cores of an AMD EPYC:

```sh
benchmarks/results/measure everyday busy --rounds 1    # busy is at --scale 0.5
```

| | 7e8ce1c3 | 4e8a8263 | ratio of medians |
| --- | --- | --- | --- |
| `everyday`, replies per CPU-second | 3,140; 3,011; 3,052 | 3,076; 2,919; 2,997 | 0.98 |
| `busy`, the same | 13,284; 12,873; 13,130 | 12,821; 12,838; 12,498 | 0.98 |
| `everyday`, p99 in ms | 22.2; 22.0; 22.0 | 22.0; 22.0; 22.0 | 1.00 |
| `busy`, the same | 22.9; 23.2; 22.9 | 28.2; 22.9; 22.9 | 1.00 |

The ranges of `everyday` overlap. The run with 28.2 ms had the most stolen CPU, 0.21 cores.

Later mends added to that. The same comparison at 49ee5073:

| | 7e8ce1c3 | 49ee5073 | ratio of medians |
| --- | --- | --- | --- |
| `everyday`, replies per CPU-second | 2,977; 2,917; 3,260 | 2,752; 3,173; 2,879 | 0.97 |
| `busy`, the same | 12,607; 13,197; 13,643 | 12,200; 12,792; 12,498 | 0.95 |
| `everyday`, p99 in ms | 22.0; 22.0; 21.8 | 22.2; 22.0; 22.0 | 1.00 |
| `busy`, the same | 23.4; 22.9; 22.9 | 23.6; 22.9; 23.4 | 1.02 |

The ranges overlap in every row.
