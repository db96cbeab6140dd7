# One object in cold storage blocked every restore

Script: `one-object-in-cold-storage-blocks-every-restore`

Found by: a model that tested release 0.3.0.

**How it showed.** S3 answered one object with 403 `InvalidObjectState`. An archiver that was filling from it exited at each start, so no guest was restored.

**Cause.** Only 404 and failures that may pass counted as an unreadable object. Any other status ended the whole download.

**Fix.** An object that is refused both before and after a successful read of the catalog is unreadable, and costs only its guest. If the catalog is refused too, the download fails as before.

**Test.** `test_so_does_one_in_cold_storage` in `test_s3_faults.py`

**Cost.** Two more requests for each such object.
