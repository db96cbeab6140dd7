# A follower's memory suspended a rebuilt guest

Script: `a-followers-memory-suspends-a-rebuilt-guest`. Found by: a tester of [that mend](rebuilt-guest-is-suspended-by-a-controllers-memory.md).

**How it showed.** A recovery was forced while all three hosts and one of two controllers were off, and etcd was then lost. The controller that had been off led the rebuild.
The guest was rebuilt with every acknowledged input, and then suspended: "etcd is older than the memory of c2". No data was lost.

**Cause.** The rebuild had seen that the recovery was on no seat's disk, but only the leader's memory was held against that. The guest's record did not say it.

**Mend.** If all seats have answered, the record keeps the lineage that their disks had, as `rebuilt_from`. A remembered recovery that was forced on those very seats then suspends nothing, and the controller forgets it, however late it comes back.
The record's count of forced recoveries is not raised, for that would also outrank a memory of later seats. A memory of any swap still suspends the guest, and so does a host that has heard of the recovery.

If a seat was declared lost, the guest may have served on from that one, so it is still suspended. The reason now names a forced recovery too.

**Tests.** `AForcedRecoveryThatNoDiskHeardOf.*` and `ARebuiltGuest.*` in `unit.controller`.

**Cost.** One more field in a guest's record. A leader of an earlier release drops it, and may then suspend the guest as before.
