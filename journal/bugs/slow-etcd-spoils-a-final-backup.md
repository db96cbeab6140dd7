# A stall of etcd spoilt a final backup

Script: `slow-etcd-spoils-a-final-backup`

Found by: a model's outside check of the operator's tools.

**How it showed.** The guest was deleted, and `--continue` refused its file.

**Cause.** The command took an unknown outcome for a refusal.

**Mend.** The stop's transaction records the file's state in `FinalBackups`. `--continue`, and a repeat of the stop, ask for that record. See [the design](../one-successor-for-a-final-backup.md).

**Test.** `test_a_stop_whose_answer_is_lost_leaves_a_file_that_continues`

**Cost.** The file is written twice.
