# A planned move beside slow hosts lost replies

Found by: CI, in `sanitized.call_results` under the thread sanitizer.

**How it showed.** A request with no key got 504, "the guest has stopped or moved". To repeat it, we stopped two or three hosts for a second under that test's load, and ran `tercet move` meanwhile. In 6 runs of 6, between 23 and 29 of 300 requests got those very words. CI kept no logs, so we do not know that its move was a planned one. But the controller does move guests off a gateway that is short of CPU.

**Cause.** The old gateway waits 0.5 s for replies, and 0.1 s more for its entries to be saved. It then claimed from its successor only the replies to requests that it knew to be saved, and gave up the rest. A request that is not saved may be missing from the adopted log, and its id may then go to a stranger's request. The old gateway also claimed nothing if it had given the move up after 1.5 s, and the move came all the same.

**Mend.** It claims every sealed request, after any move that it has begun. The successor decides by the log that it adopted:

| the request's batch | the successor |
| --- | --- |
| lies before the new epoch's first entry | gives the reply. An epoch seals no batch until its own first entry is saved, so that batch is the claimant's. |
| lies at that entry or later | waits until that entry is saved, and then says that the request never was. The old gateway passes it on as a new request. |

A successor that loses the guest itself hands only claims of the first kind to a third gateway. Without that rule a client got a stranger's reply, which is also what a gateway of format 5 would bring about. So in format 5 such requests still get 504.

**What we did not do.** A longer wait for the hosts only makes the loss rarer, and new requests are refused after 2 s of it. A 503 in place of passing the request on is simpler, but it refuses the request, and a later forced recovery could make it untrue.

**What remains.** A request of over 1 MiB that the adopted log lacks still gets 504, since no one entry has its bytes.

**Test.** `MovedClients*` in `tests/unit/gateway/core/claim_test.cpp`, whose four cases fail without the mend. `test_planned_moves_amid_large_results_lose_no_reply_and_repeat_no_call` moves a guest on real processes. The older test beside it now has one gateway, since 504 is right after a gateway's failure. The scene with stopped hosts passed 6 runs of 6.

**Cost.** None known.
