# A released fork paid a job's later steps again

Script: `released-fork-pays-a-jobs-later-steps-again`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A job that rested between payments paid two people twice, after a right review. K21.

**Cause.** A fork counted as calm while it rested.

**Mend.** `--release` refuses a fork that will wake by itself. At first it refused only one that had made a call, and so missed a job whose overdue step makes none. Nothing tells such a job from a harmless timer.

**Test.** `cluster.fork_jobs`

**Cost.** `--accept-timers`, for every fork that may make calls and has a timer that never ends.
