# A sweep of every story with large guests

Script: `simulator-seeds`. Found by: running each story with `simulate --large --story S`.

## What ran

59 stories ran 2,000 seeds each. For lack of time these ran only 200, and all passed: `etcd-restored`, `slow-tenant`, `passing-queue`, `same-refusals`, `hot-host`, `same-slips`, `same-slips-with-a-seat-down`, `held`, `long-pause`, `same-slips-with-a-straggler`, `flood`.

The stories of the key attack and `blamed-but-not-slowed` take up to minutes a seed, and were left out. So were those that are expected to fail. The sweep ran on four commits in turn, as the mends below came in.

## What failed

| seeds | why | what was done |
| --- | --- | --- |
| `slow-replicas` 361, 458 and 1568, with small guests too | The check was older than [the cut for an overload](../shedding-by-measured-capacity.md), which is right when all three replicas are slow. | It allows a cut once a step has been late, if the hosts' traces show a queue. `sim.slow-replicas-are-cut` runs the first seed. |
| 272 of the default mix | [An erasure waited behind hundreds of writes](an-erasure-behind-hundreds-of-writes.md). | Mended. |
| `weeks` 1396, in that story's first draft | A gateway's clock drifted, uncorrected, through eleven days of sleep. A fresh key got 400 in the 50 ms after it woke. | [It was mended later](a-key-after-a-drifting-sleep.md). |
| `--huge --story etcd-restored` 1178 | A reserve was begun, and given up for another guest's standby, within one tick. | Standbys are placed first. |
| `--huge --story hostile-host` | It took the bystander's new reserve for the intruder's doing. | With `--huge` it waits for the reserve before the attack. |

`--huge --story rot-meets-a-transfer` failed about one seed in seven, at its check of the swap. In the one that was traced, the story had rotted all three snapshots, and a reserve took the seat with no transfer. The story removed only the standby, and [has been mended](rot-older-than-its-guest.md#a-reserve-took-the-seat-in-rot-meets-a-transfer).

`rot-meets-a-standby` used to put off its check of the swap for a minute, since the story itself has ruined three disks by then. It now also checks at the swap, against what those disks held before they rotted.

## What was added

`lost-files` loses single files of every kind, and `weeks` has guests live for up to four months. `hung-disks` and `hot-host` were there already. `--huge` gives any story's guests [reserves](../../docs/placement.md#four-replicas).

## What the audit suspected

| suspicion | where it ended |
| --- | --- |
| One epoch and index are signed twice | [Real, and mended](one-header-signed-twice.md) |
| A supplier fills the receiver's disk | [Real, and mended](a-supplier-that-never-ends.md) |
| An old tenant takes all the repairs of a storm | [Real, and mended](a-storm-left-guests-paused.md) |
| A throttle stops growing | [Real, and mended](a-throttle-that-stopped-growing.md) |
| A stall, or noise, halves a guest's speed | [Both real. The stall is mended](a-stall-halved-a-guests-speed.md) |
| A busy guest has seconds to replay | [Real, and mended](a-busy-guest-had-no-standby.md) |
| A frame's date has reversed bounds | [Mended](reversed-bounds-of-a-frames-date.md) |
| A full etcd is reported as silent | [Real, and mended](a-tenant-grew-etcd.md) |
