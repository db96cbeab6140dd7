# A continued fork was released amid a job

Script: `continued-fork-is-released-amid-a-job`

Found by: a model that tested the mend of released forks.

**How it showed.** A payee was paid twice.

**Cause.** A continuation's gateway has held no call yet, and is in its first epoch.

**Mend.** A continuation in review counts as having made calls.

**Test.** `test_so_is_its_continuation`

**Cost.** None.
