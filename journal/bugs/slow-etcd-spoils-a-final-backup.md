# A stall of etcd spoilt a final backup

Script: `slow-etcd-spoils-a-final-backup`

Found by: a model's outside check of the operator's tools.

**How it showed.** The guest was deleted, and `--continue` refused its file.

**Cause.** The command took an unknown outcome for a refusal.

**Mend.** The stop's transaction records the file's state in `FinalBackups`. `--continue`, and a repeat of the stop, ask for that record. See [the design](../one-successor-for-a-final-backup.md).

**Test.** `test_a_stop_whose_answer_is_lost_leaves_a_file_that_continues`

**Cost.** The file is written twice.

**Later.** The script failed again on a busy machine: the command took any failure to ask the cluster for a no. It now asks again for 10 s, and then says that the cluster cannot tell. `test_a_leaders_absence_does_not_make_a_final_file_an_ordinary_one` shows it.
