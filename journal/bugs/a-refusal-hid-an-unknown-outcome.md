# A refusal hid an unknown outcome

Script: none. `test_a_call_that_is_open_when_its_gateway_dies_*` in `test_calls.py` shows it on real processes.

Found by: the author of [the mend before](a-repeated-call-looked-refused.md), as a known issue.

**How it showed.** A gateway died with a call open. The server refused each repeat until the call's timeout, and the guest was given the last refusal, such as 409 or 429. The first sending may have been carried out.

**The cause.** Only a header of ours, `Tercet-Repeated`, told of that doubt. No ordinary HTTP client looks for it, so a guest that did not know of it told its own client "declined".

**The mend.** Such a call ends with status 0, as after any timeout, and its body names the refusal. The header is gone. A refusal is now a result only if no other sending can have been carried out.
A planned move keeps its true refusals as before, since the former gateway vouches for them.

**The tests.** `OutboundCallerTest.IfItNeverDoesTheOutcomeIsUnknown`, and the one above.

**The cost.** A true refusal gives status 0 wherever no gateway can vouch for it: after a gateway's death, after two changes of gateway, and for a guest's very first call at a gateway if it is made during a move.
The guest then does not see the refusal's headers or body. Nothing better is possible after a death, since a server that refused the first sending and one that is still at work on it send the same bytes.
