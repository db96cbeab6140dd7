# `--continue` took one file twice

Script: `continue-takes-one-file-twice`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** A client's repeat charged again.

**Cause.** Nothing recorded that a file had been used.

**Mend.** `FinalBackups` names its one successor, in the transaction that lists that. The archive counts as another way to the same state. A fork uses the file up too. Another cluster cannot know, so the command leaves `FILE.used` beside the file. A copy without that note is still taken there.

**Test.** `test_moves.py`

**Cost.** A record in etcd for each move, up to 10,000 for a tenant.
