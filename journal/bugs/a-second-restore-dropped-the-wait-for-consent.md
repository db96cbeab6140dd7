# In format 5, a second restore dropped the wait for consent

Found by: a model that tested restores amid a roll from a real 0.3.0.

**How it showed.** A restore that may lack replies waited for `tercet calls --release`. After `tercet restore --replace`, the guest served at once.

**Cause.** Gateways of format 5 do not know `Hold::kPossibleLoss`, so such a guest gets `Hold::kStopping`. The next restore took that for a stop's hold, which needs no consent.

**Fix.** A restore reads `kStopping` on a continuation of format 5 as `kPossibleLoss`. So one whose `stop --backup` was interrupted waits for consent too, which errs on the safe side. By reading, `tercet stop --backup` still ends the wait in format 5.

**Test.** `ShortRestores` in `test_rolled_archives.py`.
