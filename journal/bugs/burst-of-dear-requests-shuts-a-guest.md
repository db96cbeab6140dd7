# A burst of dear requests shut a guest

Script: `burst-of-dear-requests-shuts-a-guest`

Found by: a model's outside check of overload.

**How it showed.** Of 2,000 requests of 60 ms that came in half a second, 1,650 were admitted.

**Cause.** They were priced as the guest's usual ones, and all were sealed before a queue had stood.

**A first mend** was undone. After a dear reply, it left new requests unsealed while those behind it would take 4 s at the mean price since. That cut the outage from over 60 s to 22 s. But a gateway cannot tell a request that is queued from one that awaits a bank, so one report ahead of many payouts shut an idle guest (`report-before-payouts-shuts-an-idle-guest`, which a model's test of the mend found).

**Mend.** The replicas' [notice of long work](few-reports-slow-a-guest-for-an-hour.md) names the last input that the guest has taken. `DearQueue` bounds what is sealed behind that. One run of the script then had 171 admitted, and no payment for 9 s. The idle guest refuses nothing. At first the bound ran out by real time, so a slip or a higher rung let the burst in (`charged-guest-lets-a-dear-burst-in`, from a model's test of the mend). It now waits for the rung too.

**Test.** `DearGuest.IsGivenOnlyWhatComesBeforeItsFirstRequestHasProvedDear`

**Cost.** Requests that come behind a long queue and a long computation are sealed some ticks later.

**Still open.** What comes within about 50 ms is sealed before any notice. `DearGuest.OpenBugIsGivenOnlyAFewOfItsFirstBurst` is expected to fail.
