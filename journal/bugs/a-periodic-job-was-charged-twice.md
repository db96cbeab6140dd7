# A periodic job was charged twice after a restore

Script: `cron-job-is-charged-twice-after-a-restore`. The script has been lost, so the scene was rebuilt from the tester's description, as a unit test.

Found by: a tester, who attacked [the preview of dates](a-later-call-held-the-time.md).

**How it showed.** A job runs as each period begins. It makes one call, draws a key, and bills the period. The guest was restored later in the same period, and sent the very same bill under another key. Commits 9f02c04a and 1ffbece4 kept the key.

**The cause**, in the rebuilt scene. The preview tried the call with the clocks a second back. For the original that was the period before, so the call seemed to hold the time. For the copy it was the same period, so it did not. The two named one call in different ways.

**The mend.** The preview is undone, with all the code of commit 041e923e.

**The test.** `Keys/RestoredTimers.KeepTheKeyOfABillThatFallsDueAsItsPeriodBegins` fails with the preview.

**The cost.** [A later call that holds the time](a-later-call-held-the-time.md) is charged twice again.
