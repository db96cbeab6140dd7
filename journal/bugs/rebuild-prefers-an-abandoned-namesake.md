# A rebuild preferred an abandoned guest of the same name

Script: `rebuild-prefers-an-abandoned-namesake`, which was lost. The first test below stands for it. Found by: a tester.

**How it showed.** A guest was stopped while its hosts were away, and another of its name took payments. After etcd was lost, the rebuild served the first under that name, and refused the second.

**Cause.** It took the higher id for the later guest. But an old or empty etcd can give a later guest a lower id. And it knew nothing of a guest whose hosts had not answered.

**Mend.** Each controller remembers on its disk which guest had each name last. A guest is the later by [two of three signs](../../docs/backups.md#the-register): that memory, its id, and the time of its deployment.
If they do not settle it, both are refused. `--force` then chooses, and no longer forces the recovery of a guest whose disks prove it whole.

**What no mend can reach.** If the leader has no such memory, and no host of the later guest answers, nothing that runs knows of that guest.

**Tests.** `OfNamesakes` in `test_rebuild.py`, `ANamesake.*` and `Rebuild.OfTwoNamesakes*`.

**Cost.** A name and a time for each guest in the controller's file, which is now also written after a stop.
