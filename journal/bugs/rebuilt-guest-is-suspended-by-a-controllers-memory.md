# A controller's memory suspended a rebuilt guest

Script: `rebuilt-guest-is-suspended-by-a-controllers-memory`. Found by: a tester of [that mend](former-seats-served-an-old-ledger.md).

**How it showed.** A recovery was forced while all three hosts were off, and etcd was then lost. The rebuild from three whole disks left the guest suspended, with a false reason.

**Cause.** The controller remembered one forced recovery, and the rebuild wrote the disks' count, which was none.

**Mend.** If the recovery was ordered for the same seats, and all three answer without a trace of it, it never took place, and the rebuild takes the remembered count.
Otherwise the guest may have served on elsewhere. It is then refused before anything is written, with that reason, and `--force` goes beyond the remembered count.

**The other way round**, a rebuild's leap in the count of swaps hid from the memory that it had gone on from former seats. That takes two bad disks. The guest is now refused if the leader remembers a swap of which no disk has notice.

**Tests.** `AForcedRecoveryThatNoDiskHeardOf.*` and `FormerSeats.*` in `unit.controller`.

**Cost.** None.
