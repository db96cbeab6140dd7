# One tenant's builds filled every archiver

Script: `tenants-churn-fills-the-archivers`

Found by: a model's outside check of the archive.

**How it showed.** After 19 builds of 32 MiB, three archivers exited and could not start.

**Cause.** Stopped guests counted against nothing. An archiver deleted files only after writing a catalog, and kept the half-written file that had filled the disk.

**Mend.** Archivers tell the leader their spare room and each tenant's bytes. A tenant may have as much as it leaves spare, which needs no setting and fits any disk. A fixed quota would be wrong for most disks. A starting archiver deletes before it writes.

The logs of running guests are still not limited.

**Test.** `test_archive_retention.SmallDisks`

**Cost.** The refusal needs format 5. It tells a tenant roughly how full the archivers are.
