# `restore --site` left a guest out

Script: `site-restore-leaves-a-guest-out`

Found by: a model's outside check of the archive and restores.

**How it showed.** A guest that was deployed while the archivers could not reach etcd was not restored.

**Cause.** Their list came only from etcd.

**Mend.** A feed adds its guest too: see `cluster/archive/site_list.h`. Restoring every run that has not ended was rejected, since an archiver that missed a stop has one. A stop during such a cut is still undone.

**Test.** `test_a_guest_that_archivers_know_only_by_its_feed_comes_back`

**Cost.** One more record in the journal if a feed comes before the watch.
