# The archive continued a guest that had moved away

Scripts: `archive-continues-a-guest-that-moved-away`, `file-and-archive-continue-one-guest-at-once`, `two-clusters-continue-one-file-at-once`

Found by: a model's outside test of 0.3.0. Another model found the second on the way to 0.4.0.

**How it showed.** A guest moved to another cluster by its final backup, and took orders there. A restore from the first cluster's archive then served with no review, and five cards of five paid twice. On one cluster, a restore from the archive and one from the file could also overlap, and both charged.

**Cause.** The verdict asked whether the register had seen the file used. It cannot see another cluster, and the answer could change before the guest was listed.

**Fix.** Once a generation has left a final backup, its archive gives only a fork. The verdict no longer depends on anything that can change meanwhile. The third script was already ended by the register: only one cluster's register knows the file, and any other gives a fork.

A second model found that the first fix left out a guest that doubts keys, whose file is not final. The register now notes every stop that was made under the hold of `stop --backup`.

**Test.** `test_the_archive_gives_a_fork_though_only_another_cluster_saw_the_file_used`. The story `rival-commands` still races the two restores. If the archive wins, it reviews the fork, and then holds it to a continuation's checks.

**Cost.** A tenant who has lost the file of a `stop --backup` must review the restore from the archive.
