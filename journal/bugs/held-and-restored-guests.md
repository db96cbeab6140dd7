# Four bugs in the mends of held and restored guests

Script: `restore-gives-next-order-a-used-key`, `held-guest-says-saved-and-drops`, `restore-delivers-a-refused-request`, `restored-held-guest-crawls`

Found by: a tester of the guests' fixes.

All four came with the mends of [a held guest](held-guest-drops-saved-inputs.md) and of [a restore](restore-charges-twice.md). None was in commit 9f02c04a.

| how it showed | the cause | the mend |
| --- | --- | --- |
| After a restore, the next order of the same amount went out under the last one's key, and was confirmed unpaid. | A call with no key of the guest's was taken for a repeat, if it followed the unknown result at once. | Only a call with the guest's own key is a repeat. |
| Of two tries that came together to a held guest, one got 409, "it is saved". Neither was delivered. | The other's dismissal came next. | Once 409 has been said, one copy stays, whatever is dismissed. |
| A held guest's backup carried out requests that had got 503. | Each request was kept for a tick, until the batch with its dismissal. | Once the gateway knows of the halt, each batch ends with a dismissal of all its requests. A backup leaves out those whose dismissal waits. |
| A held guest that was restored and revived took one kept request each 5 s. | Each waited for inherited work, as if it were new. | A kept request that came with the backup does not wait. |

A backup that is taken in the moment of the halt, or of a change of gateway, could still have a request that got 503 just after. That was [mended later](backup-carries-out-a-refused-request.md).

**The tests.** `RestoredCalls.OfTheNextOrderNeverHaveTheKeyOfALikeCallThatWasOpen`, and the last three of `Held.*`.

**The cost.** None. A held guest's 503 no longer takes a second batch.
