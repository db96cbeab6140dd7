# The manifest overruled the command line

Script: `manifest-overrules-the-command-line`. Found by: a model's outside check of 6b688480.

**How it showed.** `--env-file live.env` lost to the manifest's `[env]`, and `--unset-env` lost to its `env-file`. Both commands succeeded. `--caller-token` beside the manifest's `caller-token-file` was refused.

**Cause.** Each option was settled by itself. After that, nothing knew which values had come from the command line.

**Fix.** What the command line gave is noted before the manifest is applied. The manifest's variables, from both its keys, become one list that lies beneath all of the command line's. Either option for the callers' token overrides both keys.

**Tests.** `test_the_command_line_wins_whichever_way_each_gives_a_variable`, and the end of `test_an_upgrade_neither_ends_an_overlap_of_tokens_nor_opens_a_closed_guest`.

**Cost.** None.
