# The note of a restore with no answer was ignored after a lost etcd

Script: `unanswered-note-is-ignored-after-a-lost-etcd`, and K22 after a lost etcd.

Found by: a model that tested the fix of `continue-takes-one-file-twice`.

**How it showed.** The leader restarted amid `restore --continue`. After the site's loss the same file was taken again, and a card paid twice.

**Cause.** `FILE.used` let the cluster that gave no answer be asked again, and knew it by its addresses and authority. Those outlast etcd, and the cluster's record did not.

**Mend.** The note includes etcd's id, which the status now gives. Each tenant's newest records of final backups are `LastingRecords`, and an archiver gives them to any new site. All 10,000 were not made so, since an archiver writes them all at each change.

**Test.** `cluster.used_files`

**Cost.** Up to 64 KiB for each tenant, on each controller and archiver.
