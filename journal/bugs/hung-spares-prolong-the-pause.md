# Idle hosts with hung disks were the first choice for a new replica

Script: `hung-spares-prolong-the-pause`. Found by: the audit of commit 9f02c04a.

**How it showed.** Three hosts with no replica had had hung disks for 15 s. When a seat's host died, each of them was tried in turn, and the pause was 4.1 s.

**Cause.** A host with no replica never touches its disk. It sent its heartbeats, counted as up, and was the emptiest.

**Mended.** `DiskWatch` times the log's syncs, and syncs a file of one byte each second while the log is idle. A sync that has taken 0.8 to 1 s is a hang, until one comes back in good time.
The host says so at once in its heartbeat, in the field by which a gateway says that it is shutting down. The controller then shows it as down, replaces its seats and standbys, and chooses it only
for a guest that is paused or starting and has nowhere else to go. The word is the host's own, so a liar loses only its own replicas.

**Tests.** `test_an_idle_host_whose_disk_hangs_is_not_chosen` in `cluster.hung_disks`, `DiskWatchTest.*`, `ReplacementPolicy.LeavesAndAvoidsAHostWhoseDiskHangs`, and the story `hung-disks`. The script's pause is 0.3 s.

**Cost.** One sync a second on an idle host, and the file `pulse` in its folder. A request that comes during that sync waits for it on that host. No format changed: an older controller ignores the field.
