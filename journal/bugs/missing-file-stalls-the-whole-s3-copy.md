# One missing file stalled the whole copy in S3

Script: `missing-file-stalls-the-whole-s3-copy`

Found by: a model's outside check of the archive.

**How it showed.** Another guest came back with 5 of 25 payments.

**Cause.** A file that could not be read failed the round.

**Mend.** It is skipped if S3 has it, and otherwise holds back only its guests.

**Test.** `test_s3_faults.Folders`

**Cost.** None.
