# The second drain cut off open requests

Script: `second-drain-cuts-off-open-requests`

Found by: a model's check of the mends.

**How it showed.** The other gateway was down, and one that got SIGTERM stayed for a guest's call. Another guest's five requests needed a second more when that stay ended. Their connections were closed with no answer.

**Cause.** [An earlier mend](stopping-gateway-sends-a-call-as-it-leaves.md) drained every guest again after the stay. A drained guest's clock stands still, so none could use the 2 s that are left for last replies.

**Mend.** Only guests that may make calls are drained again. The stay has already waited for their requests.

**Test.** `test_a_gateway_that_has_stayed_for_a_call_lets_other_guests_give_their_last_replies`

**Cost.** After such a stay, the other guests' next gateway takes them over as after a crash, as it did before the earlier mend.
