# A failed command shut a tenant out

Script: `failed-token-command-shuts-a-tenant-out`

Found by: a model's outside check of the operator's tools.

**How it showed.** With a misspelt `--out`, the old token ended and the new one was lost.

**Cause.** The token was made before the file.

**Mend.** It first tries to write beside that path.

**Test.** `cluster.true_words.Commands`

**Cost.** None.
