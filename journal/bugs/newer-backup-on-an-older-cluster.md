# A newer backup was taken by an older cluster

Script: `newer-backup-on-an-older-cluster`

Found by: a tester.

**How it showed.** A backup of format 3 was restored on a cluster that still used format 2, and was accepted. That format hashes a bearer token in another way, so it gives repeats 422. It also drops the requests that a held guest has kept.
`tercet run` ran every backup in format 1, with the same effects.

**The cause.** A backup did not say which format its state was in.

**The mend.** From format 3 on the state begins with a part that names its format, and the file has that number too. The leader refuses the restore until the cluster has that format, and says what to do.
The last release refuses both the file and the part. `tercet run` uses the newest format. A backup of format 2 has the same bytes as before.

**The tests.** `NewerBackups` in `test_rolling_upgrade.py`, which was also run with a real build of commit 9f02c04a, and `Format.ABackupOfTheThirdStartsNoGuestOfAnEarlierOne`.

**The cost.** Such a backup cannot be restored on a cluster that is halfway through its upgrade.
