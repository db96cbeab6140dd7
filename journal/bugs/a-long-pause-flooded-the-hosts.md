# The end of a long pause flooded the hosts

Script: `long-pause-floods-the-hosts`

Found by: the audit of commit 9f02c04a

## How it showed

A seat was down for 75 s with no host to spare, and 29 MiB of inputs were saved meanwhile. When it came back, each healthy host took 860 MiB of memory and 778 MiB of disk. On small disks all three died, again at every restart.

## The cause

The gateway went on marking checkpoints that no replica could reach. All the inputs of a pause are due at its end, so each of those checkpoints found every earlier input still waiting, and copied them into its core.
A host held every such snapshot until one was agreed, and then wrote all their cores to new slots.

## The mend

- The gateway puts at most one checkpoint behind a batch that is undecided. The next stays due until that batch is decided.
- A host holds three snapshots that wait for an agreement, and folds any other into the next, keeping only the last core and the last of each page. This also covers a log that an earlier release has filled with checkpoints.
- A page or a core that is written again before its snapshot is sealed frees its earlier slots.
- A replica that outruns its disk now also waits in the middle of a plan, which can hold many checkpoints.

The same pause now takes 141 MiB of memory and 45 MiB of disk.

## The tests

The simulator's `long-pause`, `SnapshotFeedTest.*` and `SnapshotFileTest.WhatIsStagedAgainTakesNoMoreRoom`.

## The cost

A replica that is more than two snapshots ahead of the agreement stores fewer of them, and so cuts its log later.
