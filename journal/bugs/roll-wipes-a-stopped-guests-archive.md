# Emptied disks or rot, in turn, lost a stopped guest

Script: `roll-wipes-a-stopped-guests-archive`, `rot-gathers-in-a-stopped-guests-archive` (K17)

Found by: a model's outside checks of the operator's tools, and of the limits that the documents admit.

**How it showed.** A roll that reinstalled each machine exited 0, and none of 20 payments could be restored. One flipped bit at each of three archivers did the same, though every file still had a sound copy.

**Cause.** Only a running guest refilled an archiver, and nothing reread closed files.

**Mend.** [Archivers refill each other](../archivers-refill-each-other.md), and scrub their files. A replay that fails has its files checked and mended, and is tried again. A roll waits while an archiver refills.

**Test.** `cluster.archive_refills`

**Cost.** Up to 8 MiB/s of reads, and one question to each other archiver every 5 s. The refill needs format 5.
