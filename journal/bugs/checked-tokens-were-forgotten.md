# Two gaps in the mend of the callers' token

Script: `restored-guest-refuses-every-repeat`, `stale-gateway-refuses-a-paid-repeat`

Found by: a tester of the later fixes.

Both came with [that mend](new-token-refuses-old-repeats.md), and gave 422 to identical repeats.

| how it showed | the cause | the mend |
| --- | --- | --- |
| The check was turned off, and the guest was then restored or run by `tercet run`. | A backup lacked the hashes of the tokens that had been checked. | It has them, in a part of its own. |
| A repeat came by a gateway that had not heard of an old guest's first upgrade. | That gateway took the token out, and did not say so in the key. | The guest's own gateway says so, if the request was accepted by one of the guest's tokens. |

Three narrower cases remained, as they were at commit 9f02c04a. A repeat gets 422 if the token is both replaced and turned on or off between the two tries, in either order, and no request with a key showed the token in question while it was checked.
So it does if `tercet caller-token` turns the check on for a guest that has not been deployed or upgraded in format 3.
`test_a_reply_can_be_fetched_after_the_callers_token_is_turned_on_and_then_replaced` showed the first, and now passes.
Later mends took up [the first two](replaced-token-refuses-old-repeats.md) and [the third](old-guest-refuses-repeats-once-its-token-is-on.md).

**The tests.** `CallersToken.ARestoredGuestKnowsWhichWereChecked` and `CheckedKeys.TheOwnerMarksARepeatThatAGatewayWithOlderSettingsHasNot`.

**The cost.** A backup of a guest whose token has been checked has a new part, which a build of commit 9f02c04a refuses.
