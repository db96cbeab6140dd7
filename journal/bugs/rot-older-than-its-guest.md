# The simulator spoiled two disks of one guest

Script: `simulator-seeds`. Found by: 100,000 fresh seeds, of which these two failed. The simulator was at fault.

**How it showed.** In 40071564 saved inputs were lost, and in 40037432 a guest could not recover.

**What happened.** In both, a bit rotted in the log of a host that ran on, and a guest was then deployed there.

| seed | the log rots | the guest comes | that host restarts | a second disk |
| --- | --- | --- | --- | --- |
| 40071564 | 0.50 s | 0.70 s | 0.98 s | rots at 1.03 s. The third had failed its last writes |
| 40037432 | 0.31 s | 0.58 s | 1.39 s | is destroyed at 1.40 s |

A host's replicas share one log, which ends at its first damaged block. So the restart left that seat with nothing of the new guest, as both traces show. The second disk went about a second after the first, where the system has [a minute](../../docs/formats.md#corruption) to mend one.
No sound copy was discarded. In the first seed all three seats answered, and the two that said they were whole lacked the inputs, which is two old disks.

**The cause.** `Custody` is to let only one of a guest's disks be damaged at a time. It noted rot only for the guests that existed at that moment.

**The mend.** Rot now also counts for a guest that is deployed within the next minute, unless its host has restarted since. After that minute it excuses nothing, so a host that failed to mend its log would still fail the run.
A guest can still be deployed on two hosts that both have such rot. No seed has shown that.

**Tests.** `sim.rot-older-than-its-guest-*` run the two seeds. Since a seed's run changes with the code, the story `rot-before-a-deployment` sets the scene on purpose. In some of its seeds the minute passes first, and the second disk is then really spoiled.

**The cost.** For up to a minute after rot, and then until that host has restarted, the later guest's other disks are spared, as an earlier guest's always were.

## A reserve took the seat in `rot-meets-a-transfer`

With `--huge` that story failed 5 of 100 seeds, at its check of the swap. It rots all three snapshots, and kills the standby so that a transfer must read them. But the reserve became the standby, and had the seat 30 ms after the rot, with no transfer.
So nothing had read the rot, and the check found the three disks as the story had left them. All five seeds went that way.

The story now kills the reserve too, and has two more hosts. It excuses nothing. `rot-meets-a-standby` is the scene with no transfer. `sim.huge-rot` is the test.
