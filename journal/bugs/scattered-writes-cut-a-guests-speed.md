# The stronger hash slowed a guest that writes to many pages

Script: `scattered-writes-cut-a-guests-speed`. Found by: a tester of the mend that made a state's hash cryptographic.

**How it showed.** A guest of 56 MiB writes 8 bytes to each of 2,000 pages for every request. In 40 s it slipped 29 or 30 times and was slowed to 3% of its speed. At commit 9f02c04a it slipped 9 or 10 times, and kept 35 to 50%.
No answer was wrong or refused, and the latency was about the same.

**The cause.** The first write to a page that a checkpoint had frozen hashed that page, inside the guest's slice. With SHA-256 that took 5 ms for one request, on all three seats, and counted as the guest's overrun.
A checkpoint mostly rides with a batch, so nearly every checkpoint did that.

**The mend.** Such a write only sets a copy of the page aside, and the copy is hashed with the rest of the checkpoint. The hash is the same.
To leave that time out of the overrun would have spared the guest its slowdown, but its step would still have been late.

Side by side with commit 9f02c04a, on a very busy machine:

| | slips | speed at the end |
| --- | --- | --- |
| 9f02c04a | 12 and 20 | 21 and 17% |
| now | 12 and 9 | 29 and 59% |

**Tests.** `PagedMemory.AWriteToAFrozenPageLeavesItsHashingToTheThaw` and `Executor.RunsOnDuringALargeSnapshot*`.

**The cost.** A checkpoint that only compares hashes now copies the pages that are written while it lasts, as one with a snapshot always did. Placement keeps room for that.
