# A guest that had parked all it may could not be backed up

Script: `no-backup-once-parking-is-full`

Found by: two testers

**How it showed.** With a seat down, requests were saved until the gateway refused them. `tercet backup` then said that the state was over 700 MiB. It was 1 MiB, compressed.

**The cause.** Requests are refused once over 96 MiB are parked. All of them go into one part of the backup, which could have 96 MiB at most.

**The mend.** That part may have 512 MiB. A restore now weighs it against the guest's memory before it unpacks it, so a forged one costs no more than before for a small guest.

**Tests.** `Backups.HoldAllThatAPauseCanPark`.

**The cost.** None. As before, a small guest needs a larger `--memory-mib` to be restored with so much waiting.
