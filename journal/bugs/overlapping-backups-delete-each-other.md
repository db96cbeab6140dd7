# Two runs of `backup --all` deleted each other's files

Script: `overlapping-backups-delete-each-other`

Found by: a model's outside test of 0.3.0.

**How it showed.** With `--keep 1`, both runs said "Backed up", and the guest's folder was empty.

**Cause.** Each run took every file but its own for an older one.

**Fix.** A run deletes only files that were there before its backup began. A lock was considered. It would not hold between two machines that share a folder, and one frozen run would stop all later backups. The cost of having none is one file too many until the next round.

**Test.** `test_two_runs_that_overlap_leave_the_newer_backup`
