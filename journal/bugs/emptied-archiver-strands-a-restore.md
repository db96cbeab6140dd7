# An emptied archiver stranded a restore

Script: `emptied-archiver-strands-a-restore`

Found by: a model that tested the fix of refused restores.

**How it showed.** The archiver with the successor's state came back empty within 3 s, and the hosts asked it for ever.

**Cause.** The restore was tried again only if that archiver was silent.

**Mend.** It is also tried again if that has registered anew since the replay.

**Test.** `test_the_restore_is_replayed_again_if_that_archiver_comes_back_empty`

**Cost.** A needless replay if it kept its disk and the hosts are slow.
