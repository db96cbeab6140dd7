# A waking gateway denied a restored guest

Script: `waking-gateway-denies-a-restored-guest`. K24.

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** Repeats of a confirmed payment got 404.

**Cause.** The directory's age was unknown.

**Mend.** `DirectoryAge`: 404 needs an answer of etcd within a second, and a new listing after any gap.

**Test.** `test_stale_directory.py`

**Cost.** Five small reads of etcd a second for each gateway. Without etcd an unknown name gets 503.
