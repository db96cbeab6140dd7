# One damaged disk and a power cut stopped a guest for good

Script: `damaged-disk-blocks-recovery`

Found by: the audit of commit 9f02c04a

**How it showed.** All nodes lost power, and the one seat that had logged one more entry came back without the older of its log files. The other two had all that was saved. The guest never served again.

**The cause.** Seats that have restarted are enough only if all three answer. The longest log was the damaged one, so it was fetched, refused, and fetched again.

**The mend.** A seat whose log was refused has shown that it is the one faulty seat. It now counts as an empty disk, so two whole disks are enough. A seat that is only slow never counts so,
since it may hold what an old disk has lost. Nor does any, once two logs have been refused.

**Tests.** `RecoveryTest.TakesASeatWhoseLogWasRefusedForAnEmptyDisk`. `NeverTakesASlowSeatForAnEmptyDisk` and `DoesNotGoOnWhenOneLogIsRefusedAndAnotherDiskIsLost` guard the limits.

**The cost.** None.
