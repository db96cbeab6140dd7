# A rotation shut out every client

Script: `rotation-shuts-out-every-client`

Found by: a model's outside check of the operator's tools.

**How it showed.** From step 2 on, every client that trusted `ca.crt` failed.

**Cause.** Neither the command nor the manual said that clients need the new file.

**Mend.** Both do, after step 1. The new authority is not cross-signed: clients would go on trusting the old one, and so a revoked gateway. `tercet up` still takes all steps in one run.

**Test.** `cluster.rotation`

**Cost.** None.
