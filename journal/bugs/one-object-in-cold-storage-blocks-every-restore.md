# One object in cold storage blocked every restore

Script: `one-object-in-cold-storage-blocks-every-restore`

Found by: a model that tested release 0.3.0.

**How it showed.** S3 answered one object with 403 `InvalidObjectState`. An archiver that was filling from it exited at each start, so no guest was restored.

**Cause.** Only 404 and failures that may pass counted as an unreadable object. Any other status ended the whole download.

**Fix.** An object with that code counts as missing, and costs only its guest.

**What failed.** The first fix took any object for lost that was refused while the catalog was not. `cluster.aged_s3` showed that a 403 which passes then cost stopped guests. So any other refusal still fails the download, which is tried again, until the operator has mended the permissions.

**Test.** `test_so_does_one_in_cold_storage` in `test_s3_faults.py`

**Cost.** None.
