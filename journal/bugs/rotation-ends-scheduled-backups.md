# A rotation ended scheduled backups

Script: `rotation-ends-scheduled-backups`. Found by: a tester of the operator's tools.

**How it showed.** After `tercet rotate token`, a running `tercet backup --all --every` never made another backup. It went on running, so no service manager restarted it.

**Cause.** It read `cluster.json` once.

**Mended.** It reads the file for each round, which also gives it a new authority.

**Test.** `ScheduledBackups.test_they_go_on_under_a_new_token` in `cluster.rotation`. **Cost.** None.
