# A backup to a pipe or a link went elsewhere

Script: `backup-to-a-pipe-goes-elsewhere`

Found by: a model's outside test of 0.3.0.

**How it showed.** `tercet stop shop --backup FILE` deleted the guest, and nothing arrived where the pipe or link led. FILE had become a plain file.

**Cause.** `write_private_file` renamed its draft over the path, whatever that was.

**Fix.** The one writer follows links, dangling ones too, and refuses whatever is no plain file. That covers `backup`, `cp`, `token --out` and the cursor of `logs`. `stop --backup` and `backup` check the path before they ask the cluster anything, so a mistyped path no longer holds the guest.

A second model broke the first fix with `--backup /dev/stdout >FILE`. The first write replaced FILE, the link then led to a deleted file, and the repeat that the error asked for emptied the backup. So a link that stands for an open descriptor is refused too.

**Test.** `PrivateFiles.*`, and `test_a_stop_into_a_pipe_is_refused_and_one_into_a_link_reaches_its_target`. Three tests had used a bad path to make a stop fail after its hold. They now use a limit on file size, which the first check passes.
