# A store's ordinary failures blocked every restore from S3

Script: `empty-page-of-s3-blocks-the-copy-and-the-restore`, `one-unreadable-object-blocks-every-restore`, `brief-slow-down-restarts-the-whole-refill`

Found by: a model's outside check of the archive.

**How it showed.** An empty page of a listing, a 503 or one unreadable object made each new archiver exit.

**Cause.** It paged by names, repeated requests with no pause, and began each refill anew.

**Mend.** It pages by tokens, backs off, and keeps files that are whole. An object that keeps failing while the catalog can be read counts as damaged. A large ledger's pages still begin anew after a restart.

**Test.** `test_s3_faults.Stores`

**Cost.** Each unreadable object takes about 20 s, eight at a time.
