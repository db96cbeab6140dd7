# A key came through one host, behind large bodies

Script: `simulator-seeds` (its case `simulate --story key-behind-bodies`)

Found by: [an attack on the rule for stragglers](../attacking-the-stragglers.md), and again by the audit of commit 9f02c04a.

**How it showed.** A guest's clients sent bodies of 1 MB, which one of its hosts logged half as fast as the other two, or a quarter. A neighbour on a second host then chose which step slipped. That carried 256 bits in 323 and 448 simulated seconds.

**The cause.** A large entry's step was due 8 ms later for each MiB, and entries in a row did not add up. A slower host was late all the same. The remedy for a late seat was to halve the guest's speed, which does nothing for logging, so it was not applied.

**The mend.** `SlowLogger` follows a host that takes 47 ms for a MiB, with a queue. After a late step or a late median in which that host would have been behind, the guest's steps wait for it for 20 minutes.
The seats' grace grows with the wait, or late medians would carry the key instead. The tenant's next guests inherit the 20 minutes, through the debt for stragglers.

| option | why not |
| --- | --- |
| Halve the bandwidth of a guest that is blamed again | The burst of 2 MiB, small requests and the results of calls all go round the bandwidth. It needs a new size of slip, which enlarges the bound. And noise would cut an honest guest's uploads. |
| Double the 8 ms at each blame | An attacker gets a digit for each doubling, and can hide from a blame in a new deployment's first step. |
| Always wait for the slow host | Every large request would take 36 ms a MiB longer, even on hosts that never slip. |

**The tests.** `sim.key-behind-bodies`, which was expected to fail, is unchanged and passes, with a second seed. Its attacks now get 5 or 6 bits in ten minutes. `LargeEntries.*` in `schedule_test.cpp` cover entries in a row, light steps behind them, late medians, a new deployment and a raised bandwidth.

**The cost.** For 20 minutes after such a slip, a request of 1 MiB takes about 36 ms longer, and small ones just behind it wait with it. A guest that is sent over 21 MiB a second in all, at the default bandwidth, waits up to 1 s. No format has changed, and the bound is the same.

**What is left.** A host that takes over 47 ms for a MiB can still be kept late, and so can one that is over 1 s behind.
