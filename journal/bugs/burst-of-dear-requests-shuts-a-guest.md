# A burst of dear requests shut a guest

Script: `burst-of-dear-requests-shuts-a-guest`

Found by: a model's outside check of overload.

**How it showed.** Of 2,000 requests of 60 ms that came in half a second, 1,650 were admitted.

**Cause.** They were priced as the guest's usual ones, and all were sealed before a queue had stood.

**A first mend** was undone. After a dear reply, it left new requests unsealed while those behind it would take 4 s at the mean price since. That cut the outage from over 60 s to 22 s. But a gateway cannot tell a request that is queued from one that awaits a bank, so one report ahead of many payouts shut an idle guest (`report-before-payouts-shuts-an-idle-guest`, which a model's test of the mend found).

**A second mend** was undone too. The replicas' [notice of long work](few-reports-slow-a-guest-for-an-hour.md) named the last input that the guest had taken, and the gateway sealed at most 128 to 500 behind that. One run of the script then had 171 admitted, and no payment for 9 s.
But it [refused and reordered cheap requests](dear-queue-refuses-and-reorders.md) in ordinary use.

**Why the gateway cannot do it.** It can refuse only an unsealed request, and a request's price shows only once it has been sealed and run. Until the second dear request has begun, a burst of them looks just like one report ahead of many payments.

The script passes only if under about 345 are admitted. The first dear reply comes after about 300, and the second, which is the first real evidence, after 550. So a rule that refuses on the first would barely pass, would refuse payouts behind one report, and would not help with requests of 200 ms. It was not built.

**A third mend** was built and not kept. It left nothing unsealed. It refused a surge once a dear reply was followed at once by another notice of long work ([the patch](../patches/two-dear-requests.patch)). In exact time it admitted under 270 of 1,500.
But hosts that are slower than the guest's clock bring that evidence late. Three runs on a busy machine admitted 468, 935 and 1,303, against about 1,650 without it. Its first form refused after 32 ms of any long work, which by reading fails both tests of `test_long_work.py`.

**A fourth mend** worked, and was undone. [The replicas skipped what had queued too long](../replicas-cut-a-queue-short.md). In the script, no payment was served for 3 s in place of over 60. But a skipped request had been saved, and the requirements say that a saved input is delivered. The bug is open.

**Test.** `DearGuest.OpenBugIsGivenOnlyAFewOfItsFirstBurst`, which is expected to fail.
