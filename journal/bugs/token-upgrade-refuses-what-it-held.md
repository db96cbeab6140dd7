# An upgrade with a token refused what it had held

Script: `token-upgrade-refuses-what-it-held`

Found by: a model's check of the mend that caused it. No release had it.

**How it showed.** At 30% load, about 190 requests with the right token got 503 after an upgrade of 4 s.

**Cause.** Those that had [waited for its outcome](held-strangers-reach-a-guarded-program.md) went through admission a second time, all in one instant.

**Mend.** They go through it only as they arrive.

**Test.** `ALongUpgradeWithAToken.RefusesNoneOfThoseWhoWaitedAsABurst`

**Cost.** None known.
