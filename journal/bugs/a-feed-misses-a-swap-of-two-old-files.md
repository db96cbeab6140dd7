# A feed misses a swap of two old files

Found by: not recorded. It was a known issue with no script, and the test now shows it.

**How it shows.** A program replaces its store's file with another, and neither has had a commit in format 6. The feed marks no gap, so the receiver keeps the first file's keys.

**Cause.** The feed knows a state of the store only by the `CommitMark` in page 0. Only commits of format 6 write one, so both files have the same.

**Fix.** Keys with no mark are named by the time at which their file was last changed, which is that of its last commit. The first flush of format 6 writes that mark down, or a timer's commit would look like a swap.
The file's node would not do as a name, since a file that is deleted and made again gets the same one.

**Tests.** `Feed.ASwapOfTwoOldFilesIsAGap`, and `KeyValues.ATimerDoesNotChangeTheMarkOfKeysThatAnEarlierFormatWrote`.
