# After a roll back, the archive gave the older of two namesakes

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** A leader of 0.4.0 was followed by one of 0.3.0, which stopped a guest and deployed another of its name. A later restore gave the first.

**Cause.** Namesakes are ranked by the register's numbers. A guest that format 5 started has none, which counted as the lowest.

**Fix.** If either has a record with no number, their times of birth decide.

**Test.** `test_the_archive_gives_the_namesake_that_the_last_release_started_later`
