# A tenant grew etcd

Script: `tenant-grows-etcd-without-bound`. Found by: the audit of commit 9f02c04a.

**How it showed.** A tenant deployed and stopped large modules within its share, and etcd's memory and log grew by a GiB in 90 s.

**Cause.** Compaction frees etcd's database, but not its Raft log. By default that is cut only every 100,000 writes, and a write of a module's chunk has 256 KiB.
`tercet up` gave `--snapshot-count 1000`, so no test saw it. The command that operators are given did not.

**Mend.** The command has the flag. etcd keeps 5,000 more entries for slow members, so its log now holds at most 6,000 chunks, or 1.5 GiB.
Also, under etcd's alarm NOSPACE every command said only that etcd did not answer. The leader now passes on etcd's own error, and a controller that cannot stand for election logs why.

**Tests.** `test_operators_are_told_to_run_etcd_as_these_tests_do` compares the manual with the etcd that the tests run. `test_a_command_says_that_etcd_is_full` raises the alarm.
The script gives up if it cannot deploy 576 MiB in 135 s, as on busy cores. Given longer, it sent 768 MiB, and etcd kept 305 MiB of log. Its memory was then 1,760 MiB, which the script does not judge.

**Cost.** Operators must restart their members of etcd with the flag, one at a time.
