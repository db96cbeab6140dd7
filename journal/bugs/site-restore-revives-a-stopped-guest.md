# `restore --site` revived a stopped guest

Script: `site-restore-revives-a-stopped-guest`

Found by: a model's outside check of the archive and restores.

**How it showed.** An archiver that had missed a whole site still listed the guest in the one before.

**Cause.** Only an archiver that watched a guest come back struck it from the former site.

**Mend.** The leader records each return in etcd, and archivers copy those records. Any copy of one outweighs any list.

**Test.** `test_an_archiver_that_missed_a_whole_site_revives_no_guest_that_was_stopped_there`

**Cost.** A key for each restored guest.
