# Setting under a table opens a guest

Script: `setting-under-a-table-opens-a-guest`

Found by: a model's outside check of cases from public bug reports, at 7e8ce1c3.

**How it showed.** `caller-token-file` under `[secret]` became a secret, and anyone could pay.

**Cause.** The guard knew only `[env]`, and only names with a hyphen.

**Mend.** Every table with a header refuses every setting's name.

**Test.** `cluster.misspellings`.

**Cost.** A variable with a setting's name must be written in braces.
