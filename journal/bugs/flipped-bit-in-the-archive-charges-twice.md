# A damaged journal passed for a shorter one

Script: `flipped-bit-in-the-archive-charges-twice`

Found by: a model's outside check of the archive.

**How it showed.** After one flipped bit and a lost site, 20 orders made 35 charges.

**Cause.** A host's log takes any bad block for the torn end, since two other hosts have the rest. The archiver used that log, and vouched for what was left.

**Mend.** The file `journal-end` has the number of the last synced block, and the log tells if sound blocks follow a bad one. Only later numbers count, since a reused file keeps its old blocks: the first mend overlooked that. On either sign all runs become copies, durably, before the journal is cut. To refuse to start would also have been safe, but would leave no way to the guests' earlier states.

**Test.** `test_archive_witnesses.DamagedJournals`

**Cost.** One small write, with no sync, for each commit. After damage, stopped guests need `--force` or other archivers.
