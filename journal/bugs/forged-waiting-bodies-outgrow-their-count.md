# Forged bodies still outgrew their count

Script: `forged-waiting-bodies-outgrow-their-count`

Found by: a tester.

**How it showed.** A tenant's backup of 22 KiB held 250 MiB of waiting requests. It took each host to 1,028 MiB, for a replica that counts as 788.

**The cause.** [The first mend](forged-backup-outgrows-its-room.md) reckoned with three copies of a backup's core. A host holds four as it starts the replica, and up to seven while it supplies another.

**The mend.** The core may weigh a seventh of what the replica counts for. There is no bound beside that: the results of calls are never refused, so a true backup may hold more than a gateway lets park.

**The test.** `Backups.CannotForgeMoreWaitingBodiesThanAHostHasRoomToCopy`.

**The cost.** A guest of the default size has room for about 220 MiB, which is twice what a pause can park. A guest that counts for under 700 MiB needs a larger `--memory-mib` to be restored with full parking.

**What stays.** Any guest may be restored with 32 MiB, and the copies come on top of the guest's own memory. That is no more than a pause leaves a guest that was never restored.
