# lost-archiver-strands-a-restore

Script: `lost-archiver-strands-a-restore`

Found by: a model's outside check of the archive and restores, at 7e8ce1c3.

A successor waited for ever for the archiver that had replayed it.

**Cause.** Its source was fixed once.

**Mend.** After 3 s of that archiver's silence, the leader replays on another.

**Test.** `tests/cluster/test_restore_steps.py`, `Commits`.

**Cost.** A second replay.
