# An unanswered restore left no note

Script: `unanswered-restore-leaves-no-used-note`

Found by: a model that tested the mend of reused files.

**How it showed.** Another cluster continued the file, and a repeat charged again.

**Cause.** The note was written only after the answer.

**Mend.** It is written first, and taken back after a refusal. An unanswered line refuses only other clusters, so the command can be repeated.

**Test.** `test_an_unanswered_restore_uses_the_file_up_and_a_refused_one_does_not`

**Cost.** After an interrupted restore, another cluster gives only a fork.
