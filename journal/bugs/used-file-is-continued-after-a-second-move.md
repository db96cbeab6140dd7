# A used final backup was continued after a second move

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** A guest was stopped into one file, restored from the archive, paid, and stopped into a second file. `restore --continue` of the first then served the old ledger with no warning.

**Cause.** A succession's record had room for one final backup. An unknown file gives a fork, and a fork that makes no calls awaits no review.

**Fix.** The earlier file gets its own record, under the id of the guest that is ending. It is pruned like any other final backup.

**Test.** `test_a_file_is_not_continued_after_the_archive_was`
