# A call that was sent again looked refused

Script: `moved-call-is-declined-but-charged`

Found by: a tester of the clients

**How it showed.** A guest was moved, or its gateway killed, while its calls to a bank were open. Of 40 cards that were charged, 22 holders were told "declined".

**The cause.** The new gateway sends an open call again, with the same key. A server that is still at work on the first sending answers 409, and that became the call's one result. The guest cannot know that its call was sent twice.

**The mend.** A gateway knows which calls the guest made before its epoch began. For those, a *refusal* (408, 409, 425, 429 or 503) may speak only of one sending. So it asks the guest's former gateways, which keep the results of calls that end after their guest has left.
If none knows, it sends the call again, no sooner than `Retry-After` says, until it gets another answer. If the timeout comes first, [the outcome is unknown](a-refusal-hid-an-unknown-outcome.md).
It also leaves `Idempotent-Replayed` out of such a result, since the guest repeated nothing.


**What the first mend broke.** It only sent again, and gave status 0 at the timeout. So a true 409 became a failure after any move, and a server that keeps no keys, behind a proxy that says 503, could act many times. A 503 is now repeated only if it has `Retry-After`, or the guest chose the key.

**The tests.** `OutboundCallerTest.*`, and `CallsThatChangeGateway` in `test_calls.py`.

**The cost.** Two messages between gateways, in format 3, and up to 16 MiB of kept results.

**What cannot be mended.** After a gateway's death, a server whose true answer is 409 and one that works on the first sending for longer than the timeout send the very same bytes. With no death, their guests would have got 409 and status 0. No gateway can give both, so the guest gets status 0, at the timeout.
