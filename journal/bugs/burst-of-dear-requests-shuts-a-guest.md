# A burst of dear requests shut a guest

Script: `burst-of-dear-requests-shuts-a-guest`

Found by: a model's outside check of overload.

**How it showed.** Of 2,000 requests of 60 ms that came in half a second, 1,650 were admitted.

**Cause.** They were priced as the guest's usual ones, and all were sealed before a queue had stood.

**Mend.** In part: `DearBurst` stops sealing at the first dear reply. What has come before that is still taken. A fixed bound on untaken requests would hold up guests whose requests rightly wait.

**Test.** `IsGivenNoMoreOfABurstOnceItsFirstReplyHasLeft`

**Cost.** After a dear reply with over 128 requests behind it, new ones can wait a second for the next reply.
