# A held guest said that a kept request was gone

Script: `restored-held-guest-calls-a-kept-request-gone`

Found by: a tester. The second and third rows came to light with the mend.

| how it showed | the cause | the mend |
| --- | --- | --- |
| A held guest was restored. The repeat of a kept request's UUIDv7 got 410, and the request was carried out on revival. So did one whose guest was held for longer than its keys live. | The repeat's age was judged before the kept requests were looked at. | Those come first, so it gets 409. |
| A guest was revived after its keys had expired, and dropped a request that had had its 202. | The first replies cleared the expired keys away. Only their latest timestamp is remembered, and it covered the kept key. | A kept request is not looked up again, unless another with its key has been given to the guest meanwhile. |
| A kept repeat was carried out, after its first try had been, and the guest had been held again until that key expired. | It was looked up, and seemed new. | Such a repeat is never given to the guest. |

**The tests.** `Held.ARepeatOfAKeptRequestGets409HoweverOldItsKeyHasGrownAndAfterARestore`, `Held.AKeptRequestIsDeliveredThoughALaterKeyIsForgottenFirst` and `Held.AKeptRepeatIsNotDeliveredThoughItsFirstTryHasBeenForgotten`.

**The cost.** A snapshot of format 3 has one more list, which is nearly always empty.
