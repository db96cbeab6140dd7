# A fresh key got 400 after a drifting sleep

Script: none. Found by: the simulator's `weeks`, seed 1396. **It is still open.**

**How it showed.** All machines slept for eleven days, in which a gateway's monotonic clock lost a quarter of an hour. Every calendar was right. A fresh UUIDv7 that came 41 ms after they woke got 400, for being stamped too far ahead. The guest's calendar was corrected 6 ms after that request was sealed.

**The cause.** A guest's calendar follows its gateway's monotonic clock until [a vote](../docs/protocol.md#clocks) corrects it. The hosts' votes are relative to that same clock, and those that a gateway has as it wakes are from before its sleep. So they outvote its own calendar until new ones have come.

**Why it is not mended.** To ignore old votes would change nothing, as a silent machine votes for no change. To trust the gateway alone would let one wrong calendar move a guest's. It would have to seal nothing after a long freeze until its hosts have voted again. That has not been tried.
Nothing is lost or done twice, and [the guest's interface](../docs/guest-interface.md) allows a 400 while the calendar is wrong.

**Tests.** `sim.open-bug.key-after-a-drifting-sleep` is expected to fail. `weeks` used to end all drift before its days, which hid this. It keeps the drift again, and excuses only a 400 from a gateway that has lost over five minutes, within 250 ms of its waking.
