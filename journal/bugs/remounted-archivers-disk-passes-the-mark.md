# An archiver's mark in etcd could fall

Scripts: `remounted-archivers-disk-passes-the-mark`, `old-etcds-mark-condemns-sound-archivers`. Found by: a model that tested [the mark](refill-overwrites-a-sound-history.md), which caused the second.

**How it showed.** An archiver ran on an empty folder, and then on its first disk again. That disk vouched for a stopped guest whose last call it lacked, and a card paid twice.
Under a copy of etcd from before their disks were replaced, sound archivers vouched for nothing.

**Cause.** An empty folder counted its blocks from zero, and wrote that over the higher mark.

**Mend.** A folder that is behind the mark skips 2³² blocks past it, by a record in its journal. So a later folder always has the higher number. A random id for each folder was rejected, since an old etcd would then condemn every sound one.

**Test.** `test_nor_is_its_first_folder_after_it_ran_on_an_empty_one`. The second script has no test of its own.

**Cost.** None on a request's path.

The same check found `refilled-archivers-refuse-until`: every borrowed run counted as no witness for `--until`. Now only a moment after such a run's end is in doubt. `s3.ledgers_in_s3` shows it.
