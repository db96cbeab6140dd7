# A guest that never started hid its namesake

Found by: the simulator's story `rival-commands`. Models that tested the runbooks found the two wrong texts.

**How it showed.** A guest from a file was stopped before it had a snapshot. `restore --from-archive` then said that no archiver could vouch. Besides, `restore --site` called a fork in review "serving", and `stop --backup` of a fork did not say that its file needs a review.

**Cause.** The archive took the newest log of a name for its last guest, though nothing could be replayed from it. `restore --site` had its own copy of the announcement.

**Mend.** The record of the stop says that the guest was starting, and a restore passes over such a guest if most archivers cannot replay it. At first each archiver judged that from its own log. Four of 2,000 seeds then failed, as when just one had the snapshot. Both restores share one announcement, and the stop warns.

**Test.** `cluster.fork_words`. `rival-commands` no longer falls back on the file.

**Cost.** A member in each record of a stop.
