# A last sweep of the simulator

It ran at commit aca82e90, on fresh seeds from 72,000,000.

| what | seeds | failed |
| --- | --- | --- |
| The default mix | 100,000 | 1 |
| `hostile-host` and `scheming-host` | 20,000 each | none |
| With `--large`, 13 stories of pauses, restores, upgrades, calls and lost gateways | 500 each | none |

**Seed 72069802** failed with "waited 20 s for every client to be answered". Nothing was lost, and no answer was wrong.

Its cluster has five hosts and two guests, which may share only one host. So they need all five. The simulator drained one, and its order to undo that came while there was no controller, so it was never given.
One guest had lost a seat, and had nowhere to go. With the order repeated later, in a copy of the simulator, that guest had its third seat 40 ms after it, and the seed passed.

So the system did as it should: a drain stands until it is undone. The simulator is wrong to demand progress with a drain left over in so small a cluster. It is unchanged, and that seed still fails.
