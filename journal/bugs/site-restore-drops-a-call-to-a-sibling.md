# A site's restore dropped a call to a sibling

Script: `site-restore-drops-a-call-to-a-sibling`

Found by: a model's outside check of the archive and restores.

**How it showed.** The caller got status 0 for a transfer that the callee had.

**Cause.** Only the gateway that had sent a call awaited its callee.

**Mend.** Any call that may have arrived waits until its timeout.

**Test.** `AnInheritedCallAwaitsItsCalleesRestore`

**Cost.** An inherited call to a missing guest takes its whole timeout.
