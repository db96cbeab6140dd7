# With `--archive all`, saved requests got 504 and no 202

Script: `archived-guest-withholds-its-202s`

Found by: a model's outside check of clients and connectors.

**How it showed.** Beside one large body, the last asynchronous payments of a burst waited for the reply timeout. 7e8ce1c3 has it too.

**Cause.** `ArchiveQueue` asked the feed how far its queued anchor reached. The feed had trimmed its log, and named a later batch, so those between counted as queued.

**Mend.** It asks `PendingRequests`, which has each such batch's anchor.

**Test.** `cluster.archive.Acknowledgements`, which failed 3 of 3 without the mend.

**Cost.** A binary search at each step of such a guest, which was not measured.
