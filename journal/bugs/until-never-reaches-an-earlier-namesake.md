# `restore --until` never reaches an earlier guest of the name

Found by: a model that tested the operator's tools on real processes.

**How it shows.** A guest is stopped, and its name is deployed again, or restored from a file. A restore to a time before that is refused, as if the archive no longer had it.

**Cause.** `SuccessionReplay::choose_succession` takes the last guest of the name, and only then looks at the time.

**Not fixed.** One way was examined, and not built: to pass over a succession that began after that time.

- An archiver's summary says only when a succession's newest guest was born, and the register's number rises with each start. So a succession that has been continued cannot be passed over.
- Once the earlier guest had been restored, it would be the last of the name. It would then answer for a time at which its namesake served, with its own older state. That would turn a refusal into a wrong answer.

The summary must first say which guest was running at the time, which changes a message that archivers of 0.3.0 also send.

**Test.** `Namesakes` in `test_open_archives.py`, which is expected to fail.
