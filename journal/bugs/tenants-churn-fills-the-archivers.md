# One tenant's builds filled every archiver

Script: `tenants-churn-fills-the-archivers`

Found by: a model's outside check of the archive.

**How it showed.** After 19 builds of 32 MiB, three archivers exited and could not start.

**Cause.** Stopped guests counted against nothing. An archiver deleted files only after writing a catalog, and kept the half-written file that had filled the disk.

**Mend.** Archivers tell the leader their spare room and each tenant's bytes. A tenant may have as much as it leaves spare, which needs no setting and fits any disk. A fixed quota would be wrong for most disks. A starting archiver deletes before it writes.

`TenantRoom` bounds running guests too, by closing their feeds. To drop their history instead would lose what was promised for `--until`. Half of the disk would be too little for a cluster of one tenant, so the ratio is 16 to 1.

**Test.** `test_archive_retention.SmallDisks`, `cluster.full_archivers`

**Cost.** The refusal needs format 5. It tells a tenant roughly how full the archivers are. A tenant at its bound has its calls wait, in all its guests.
