# A call got its first sending's 503, though its second was carried out

Script: `moved-call-gets-a-stale-503`

Found by: a tester of [the mend before](moved-call-gets-a-stale-refusal.md). No release had it.

**How it showed.** A bank turned a call away with 503, `Retry-After` and "not saved", just after its guest had moved. It carried out the new gateway's sending, for which its proxy gave a bare 503. The guest was given the first answer, with no mark.

**The cause.** The new gateway took any two 503s for alike.

**The mend.** They are alike only if they have the same body, and both or neither have `Retry-After`. Otherwise the call goes on as after a crash, and [has no known outcome](a-refusal-hid-an-unknown-outcome.md) if it is refused to the end.

**The test.** `OutboundCallerTest.NorIsItIfBothGot503ButWereToldDifferentThings`.

**The cost.** After a move, a true 503 whose body differs each time gives status 0, perhaps only at the call's timeout.
