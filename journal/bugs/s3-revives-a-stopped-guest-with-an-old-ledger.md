# A restore from S3 brought a stopped guest back

Script: `s3-revives-a-stopped-guest-with-an-old-ledger` (K23)

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A guest that had been moved away with 10 payments served again with 3.

**Cause.** A stop was answered once etcd had it. S3 heard of it with the next catalog, a minute later.

**Mend.** The leader tells the archivers itself, and answers the stop when most have it on their disks and in S3: see `StopNotices`.

It waits only 10 s for S3, so an outage there, or a large ledger's upload, still leaves the gap. A stop cannot be refused once etcd has it. To ask S3 first would forbid stops during its outages, which are promised not to affect guests.

**Test.** `test_s3_faults.Stops`

**Cost.** With S3, each stop has a catalog written, and takes about a second longer. It needs format 5.
