# A feed misses a swap of two old files

Found by: not recorded. It was a known issue with no script, and the test now shows it.

**How it shows.** A program replaces its store's file with another, and neither has had a commit in format 6. The feed marks no gap, so the receiver keeps the first file's keys.

**Cause.** The feed knows a state of the store only by the `CommitMark` in page 0. Only commits of format 6 write one, so both files have the same.

**Not fixed.** No fix has been tried.

**Test.** `Feed.OpenBugASwapOfTwoOldFilesIsAGap`.
