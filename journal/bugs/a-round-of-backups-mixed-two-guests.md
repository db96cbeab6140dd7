# A round of backups mixed up two guests of one name

Script: `backup-round-overwrites-a-stopped-guest`

Found by: a tester.

**How it showed.** A guest was stopped and its name deployed again during `tercet backup --all`. The new guest's backup went into the old one's folder, and with `--keep 1` deleted its only backup.

**The cause.** The folder was named by an id from the start of the round, and the backup was asked for by name.

**The mend.** The id is read again once the backup has come. If it differs, nothing is written, and the round reports that guest as not backed up.

**The test.** `test_a_guest_that_takes_a_name_during_a_round_pushes_out_no_backup`.

**The cost.** One more request for each backup of a round.
