# An old folder overwrote its copy in S3

Script: `old-archiver-overwrites-its-s3-copy`

Found by: a model's outside check of the archive.

**How it showed.** After a restart, a stopped guest that only S3 had was gone.

**Cause.** Descent was judged by counts of blocks, and the old folder's overtook the copy's.

**Mend.** A folder records the hash of each catalog before it puts it, and replaces only those. The count serves only for a catalog of format 4, and its refusal is recorded.

**Test.** `test_s3_faults.Folders`

**Cost.** One small synced file for each upload.
