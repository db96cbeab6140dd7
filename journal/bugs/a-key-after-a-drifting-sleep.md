# A fresh key got 400 after a drifting sleep

Script: none. Found by: the simulator's `weeks`, seed 1396.

**How it showed.** All machines slept for eleven days, in which a gateway's monotonic clock lost a quarter of an hour. Every calendar was right. A fresh UUIDv7 that came 41 ms after they woke got 400, for being stamped too far ahead. The guest's calendar was corrected 6 ms after that request was sealed.

**The cause.** A guest's calendar follows its gateway's monotonic clock until [a vote](../../docs/protocol.md#clocks) corrects it. The hosts' votes are relative to that same clock, and those that a gateway has as it wakes are from before its sleep. So they outvote its own calendar until new ones have come.

The same clock that gains makes a fresh key too old, if keys are kept for less than it has gained. That got 410.

**The mend.** Before it seals requests, a gateway compares its own calendar with the one that the vote would give the guest. If the gap between them has changed by over a second, either may be wrong. For the next 5 s it answers 503 to a UUIDv7 that is fresh by its own calendar, and that the guest's would refuse. By then each host has voted again, or has lost its link and its vote.
The gateway's calendar gets no key accepted, so no old key can be taken for fresh. `src/gateway/core/calendar_doubt.h` has the rule.

To ignore old votes would have changed nothing, as a silent machine votes for no change. To seal nothing until the hosts have voted again would let one wrong calendar pause all of a gateway's guests.

**The tests.** `Gateways/DriftingSleep.*`, `Calendars.AGatewayThatStaysWrong*` and `sim.key-after-a-drifting-sleep`, which was expected to fail. That story now keeps its keys for a year, as `weeks` does, since it asks for them all again after its eleven days. `weeks` no longer excuses a refused key after a sleep.

**The cost.** One more count of the votes for each batch. For 5 s after calendars have parted, a key that would have got 400 or 410 may get 503 first, and so may a repeat of such a key.
