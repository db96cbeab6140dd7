# Held strangers reach a guarded program

Script: `held-strangers-reach-a-guarded-program`

Found by: a model's check of the mends.

**How it showed.** Requests that were sent during an upgrade reached the new program without the token that it brought.

**Cause.** Tokens are checked before sealing, and replicas hold requests after it.

**Mend.** None. The gateway would have to keep what only one of the two settings accepts unsealed until the outcome. `tercet caller-token` before the upgrade avoids it.

**Test.** `cluster.open_operator` shows it.
