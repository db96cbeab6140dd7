# One webhook stopped a guest's clock while the archive was away

Script: `lost-archiver-stops-a-guests-clock`

Found by: a model's outside check of the promises about time.

**How it showed.** Requests that only slept for 10 ms hung for the whole outage.

**Cause.** The clock stands while a call is held, so that no timer gives up a charge that then leaves. That counted webhooks, which no timer can give up.

**Mend.** They no longer count.

Still open: the program's own call stops the clock for the whole outage. [The options](../one-clock-and-a-held-call.md) each break another promise. `test_open_clocks.py` shows it.

**Test.** `HeldClock.DoesNotStandForAWebhookUnlessFormat4Did`

**Cost.** It needs format 5.
