# A recorded restore struck long after

Script: `old-leader-leaves-a-restore-to-strike-later`

Found by: a model that tested the fix of refused restores.

**How it showed.** A leader of 0.2.0 let the original serve on. The next new leader took it back from 30 payments to 5.

**Cause.** The record was taken up although the original had left its fence.

**Mend.** Such a record has lapsed, and is deleted.

**Test.** `test_it_has_lapsed_if_an_older_leader_let_the_original_serve_again`

**Cost.** The command must be repeated.
