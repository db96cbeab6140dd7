# A planned move repeated a true refusal until its timeout

Script: `planned-move-repeats-a-true-refusal`, with `timer` and `chain`

Found by: a tester of [the mend before](a-repeated-call-looked-refused.md). No release had it.

**How it showed.** A guest that makes calls in the background was moved between healthy gateways. Its partner's true 409 was asked for up to 25 times, and came at the timeout, marked `Tercet-Repeated`.

**The cause.** The former gateway knew nothing of these calls, as if it had crashed. Either the guest had made them during the move, so they had never been sent. Or their results had come just before it, and were not yet in the log.

**The mend.** A gateway keeps the refusals of first sendings, whether or not their guest has left. It also keeps the number of each guest's last new call. Once that epoch has ended there, it says of any higher number that nobody has sent it. The very next epoch then takes its own sending for the first.

**The tests.** `OutboundCallerTest.ARefusalIsFinalIfTheEpochBefore*` and `ARefusalThatCameJustBefore*`.

**The cost.** Up to 16 MiB more of kept results.

**What is left.** If a guest's very first call at a gateway is made during a move, that gateway cannot tell it from one that it inherited. A true refusal of it [gives status 0](a-refusal-hid-an-unknown-outcome.md), at its timeout.
