# A later period's bill took an earlier one's key

Script: `later-periods-bill-takes-an-earlier-ones-key`. The script has been lost, so the scene was rebuilt from the tester's description, as a unit test.

Found by: a tester, who attacked [the preview of dates](a-later-call-held-the-time.md).

**How it showed.** A timer makes one call, draws a key, and bills the current period. The guest was restored in a later period. Its bill went out under the key of the original's, so the partner dropped it. Commit 9f02c04a does that too, and commit 1ffbece4 did not.

**The cause.** The preview found that the call held the time, and named it by what it would be at a fixed time. That is alike for all periods. Only an input that the original had taken meanwhile kept the keys apart.

**The mend.** The preview is undone, with all the code of commit 041e923e. A later call is named by its own body again.

**The test.** `Keys/RestoredTimers.NeverGetTheKeyOfAnEarlierPeriodsBillThoughTheOriginalTookNoInput` fails with the preview.

**What is left.** If the bill is the timer's *first* call, and the original took no input, it still gets the original's key, by the backup's forecast. Commit 9f02c04a does that too. `OpenBugAFirstCallTakesTheKeyOfAnEarlierPeriodsBill` is expected to fail.
[No rule serves](no-rule-keeps-every-timers-key.md) both such a bill and an order that is stamped with the time.

**The cost.** [A later call that holds the time](a-later-call-held-the-time.md) is charged twice again.
