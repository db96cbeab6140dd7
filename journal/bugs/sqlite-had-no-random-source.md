# SQLite had no random source

Scripts: `sqlite-rolls-back-a-confirmed-commit`, `sqlite-draws-the-same-random-keys`

Found by: a model's outside check of guests on SQLite, at 6b688480.

**How it showed.** Two crashes within a second undid 1,888 of 2,000 confirmed credits, and `PRAGMA integrity_check` said "ok". Two guests drew the same keys with `randomblob(16)`.

**Cause.** A guest had no `/dev/urandom`, so SQLite silently seeded itself with the second. Without syncs, only a random nonce tells a journal's records from those that an earlier transaction left in the file. The nonce repeated, and a rollback wrote the old pages back.

**Fix.** A program that starts in format 6 has `/dev/urandom` and `/dev/random`, which draw from the stream of `random_get`. That fixes programs that are not rebuilt, in any language. JavaScript's `readFile` refuses them, since they have no end.

**What was rejected.** A function in the SDK would have fixed only SQLite, and only where it is called. A preopened folder `/dev` would hide files of a guest with `--data-path /`, and Go matches such names without looking for a slash, so it would hide `/devices.csv` too. So each device is preopened under its whole path.

**Test.** `RandomDevices.*`, `test_each_program_draws_its_own_numbers_and_so_knows_its_own_journal`, and `test_dice.Dice.test_go`

**Cost.** The devices take two of the 1,024 descriptors. Libraries stop looking at the first descriptor that is not preopened, so `LISTEN_FD` and `EVENTS_FD` are now 6 and 7. A guest of format 5 has no devices until its next upgrade.
