# History misses files and answers

Script: `history-misses-files-and-answers`

Found by: a model's outside check of the guards between users, at 7e8ce1c3.

**How it showed.** `cp`, `rm` and `calls --answer` left no entry.

**Cause.** Those verbs were only relayed.

**Mend.** An entry is committed before each ticket and each answer. A ticket is not bound to a path or an operation, so its entry names neither.

**Test.** `cluster.misspellings`.

**Cost.** One commit for each.
