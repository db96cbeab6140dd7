# An archiver on a copy of a peer's folder waited for itself

Found by: a model that tested the core on real processes.

**How it showed.** a1 was started on a copy of a2's folder, and never counted. The status said that it had yet to hear a1.

**Cause.** It took its peers from the folder, and those were a1 and a3.

**Fix.** Stored peers that include the archiver itself are ignored. It then finds and hears its peers as it does on an empty disk.

**Test.** `test_one_that_starts_on_a_copy_of_a_peers_folder_counts` in `test_archive_quorum.py`.
