# One slow sync threw away a ready standby

Script: `one-slow-sync-drops-the-standby`. Found by: a tester of the mend for [hung disks](hung-spares-prolong-the-pause.md), which had caused it. No release had it.

**How it showed.** The disk under a standby stalled once, for 1.5 s, and the standby was given up. A seat that was lost just afterwards paused a guest of 500 MiB for 2.6 s, where it had been 0.3.
And when all disks stalled together, as on shared storage, four small guests had 50 replicas built where they had had 3.

**Cause.** The controller acted on a host's first word that its disk hangs, and did not look at the other seats.

**Mended.** A standby is given up only when its disk has hung for 10 s, like one that does not keep up. Meanwhile it is not called on.
Seats stay where they are while all three disks hang. Otherwise they are left once no seat's word has changed for 1.5 s, or for 250 ms if two hang or the guest is paused. No hung host is chosen to replace another.

**Tests.** `test_a_standby_outlasts_a_short_stall_of_its_disk` in `cluster.hung_disks`, and `ReplacementPolicy.LeavesAndAvoidsAHostWhoseDiskHangs`.

**Cost.** Two hung disks pause a guest for 250 ms longer.
