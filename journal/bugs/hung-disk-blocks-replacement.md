# A hung disk under a quiet guest blocked the replacement of another seat

Script: `hung-disk-blocks-replacement`. Found by: the audit of commit 9f02c04a.

**How it showed.** One seat's disk hung while its guest was idle. Later a second seat's host died. A learner was built, but never took the seat, and the guest stayed paused.

**Cause.** An idle seat has no lag, so the hung one still voted. A swap waits until the seats that vote have its notice on disk, which that one never would.

**Mended.** The host [says that its disk hangs](hung-spares-prolong-the-pause.md), and its seats are replaced as slow ones, before any guest waits for them.
If the second failure comes first, the gateway [gives up a seat](two-hung-disks-look-healthy.md) that has owed the notice for 900 ms.

**Tests.** `test_an_idle_guest_leaves_a_hung_disk_before_it_needs_it` in `cluster.hung_disks`, `HungDiskTest.ASeatThatCannotNoteASwapDoesNotBlockIt`, and the story `hung-disks`. The script's guest pauses for 0.2 s.

**Cost.** A disk that stalls once for over 2.5 s may cost its host the seats of idle guests. A shorter stall already cost it those of busy ones.
