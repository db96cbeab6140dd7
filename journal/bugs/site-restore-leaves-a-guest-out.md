# `restore --site` left a guest out

Script: `site-restore-leaves-a-guest-out`

Found by: a model's outside check of the archive and restores.

**How it showed.** A guest that was deployed while the archivers could not reach etcd was not restored.

**Cause.** Their list came only from etcd.

**Mend.** A feed adds its guest too: see `cluster/archive/site_list.h`. Restoring every run that has not ended was rejected, since an archiver that missed a stop has one. The leader tells them of a stop, [before it answers](s3-revives-a-stopped-guest-with-an-old-ledger.md).

**Test.** `test_a_guest_that_archivers_know_only_by_its_feed_comes_back`, `test_a_stop_that_no_archiver_saw_in_etcd_stands`

**Cost.** One more record in the journal if a feed comes before the watch.
