# stop-after-a-rebuild-skips-the-archive

Script: `stop-after-a-rebuild-skips-the-archive`

Found by: a model's outside check of the design, at 7e8ce1c3.

A plain stop after a rebuild left 5 of 10 payments.

**Cause.** An empty list of archivers was taken for nothing to wait for.

**Mend.** `archiving_of` has three values, and unknown counts as behind.

**Test.** `tests/cluster/test_unknown_archivers.py`, `Stops`.

**Cost.** Such a stop is refused after 10 s.
