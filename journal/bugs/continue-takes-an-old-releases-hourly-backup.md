# `--continue` took any backup of format 3

Script: `continue-takes-an-old-releases-hourly-backup`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A client's repeat charged again.

**Cause.** Such files do not say how they were made, and were trusted.

**Mend.** The command refuses, and the controller reviews such a guest whatever it is asked. Only a cluster that is still at format 3, and so has no reviews, waives that, with `--force`.

**Test.** `test_an_old_file_is_reviewed_whatever_is_asked`

**Cost.** A review.
