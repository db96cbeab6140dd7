# replace-deletes-a-guest-it-cannot-start

Script: `replace-deletes-a-guest-it-cannot-start`

Found by: a model's outside check of the archive and restores, at 7e8ce1c3.

A `--replace` that was refused for quota or room left no guest.

**Cause.** The original was deleted before its successor was admitted.

**Mend.** The deployment is rehearsed first, in the room that the original lends.

**Test.** `tests/cluster/test_restore_steps.py`, `Refusals`.

**Cost.** One more delivery of a key and one more commit, while the original is paused. That was not measured.
