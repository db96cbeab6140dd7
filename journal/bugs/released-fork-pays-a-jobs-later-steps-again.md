# A released fork paid a job's later steps again

Script: `released-fork-pays-a-jobs-later-steps-again`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A job that rested between payments paid two people twice, after a right review. K21.

**Cause.** A fork counted as calm while it rested.

**Mend.** `--release` refuses a fork that has made a call and will wake by itself. Every wait that the original finished is overdue at the restore, so such a job's next call is held at once. Refusing for any timer was rejected, since it would catch every guest that has one. A job whose overdue step makes no call is still missed.

**Test.** `cluster.fork_jobs`. The rest is expected to fail in `test_open_restore.py`.

**Cost.** `--accept-timers`, for a fork with calls and a timer that never ends.
