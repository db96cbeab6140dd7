# A call got the refusal of its first sending, though its second was carried out

Script: `moved-call-gets-a-stale-refusal`, with `kill`, `term`, `large` and `back`

Found by: a tester of [the mend before](a-repeated-call-looked-refused.md). No release had it.

**How it showed.** A bank turned a call away with 429, just after its guest had moved. It accepted the new gateway's sending. The guest changed gateway again, was given the 429 with no mark, and said "declined" of a card that was charged.

**The cause.** A former gateway's refusal was final unless another said that it had a sending under way. One that is dead, or has dropped a large response, says nothing.

**The mend.** A gateway keeps, with a result, the last epoch in which its sending was the only one. A refusal that is handed over is final only in the very next epoch, and not if that epoch's own sending got 503, which a proxy may say after its server has acted. Otherwise the call is repeated as after a crash.

A call that is still under way when its guest comes back from another gateway now counts as a repeat too.

**The tests.** `OutboundCallerTest.AFirstSendingsRefusalIsNotTheResult*` and `NorIsItIf*`.

**The cost.** An epoch in a message of format 3. After two changes of gateway a true refusal [gives status 0](a-refusal-hid-an-unknown-outcome.md), at the call's timeout.
