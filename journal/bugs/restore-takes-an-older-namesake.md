# A restore took an older guest of the name

Script: `restore-takes-an-older-namesake`

Found by: a model's outside check of the archive and restores.

**How it showed.** With the later guest's archivers paused, it gave 1 payment of 30.

**Cause.** A silent set counted as one that has no such guest.

**Mend.** A restore by name needs most of each set that could have it, and the succession that a lost site lists under it.

**Test.** `test_a_silent_set_may_have_a_later_namesake`

**Cost.** A silent set holds up restores by name from other sets, until it is back or forgotten.
