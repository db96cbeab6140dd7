# A held call charged a cancelled order

Script: `held-call-charges-a-cancelled-order`

Found by: a model's outside check of the limits that the documents admit.

**How it showed.** Beside a report of 5 MB, ten of ten orders gave their call up after 400 ms, and were then charged.

**Cause.** The guest's clock stood only while a step was slipping, and not for a wait that stands.

**Mend.** In part: beside large bodies, all but 64 ms of each wait is a held span. Those holds follow from the guest's own outputs, so they tell it nothing. The holds after a slip, for a queue and for the leak meter's debt are not covered. They can last an hour, in which a busy guest's timers would be up to 32 times slow, and their ends are not known ahead. To stop the clock for each call's whole wait would stop a busy guest's for good.

**Tried, and undone.** Every hold made such spans, and left the clock 128 ms of each wait. They were marked before anything could change a hold, and so did not depend on where hosts cut the entries. But that slows every timer of a guest with an open call, and not only one that races it. At the meter's top debt, a handler that slept for 1 s got 504 after 12 s, and an upgrade was refused (`leak-debt-slows-a-callers-sleeps`).

Two promises conflict here: that faults cost only time, and that no guest is slowed for its hosts' lateness. Nothing tells a replica which timer races a call. See [the options](../one-clock-and-a-held-call.md). `test_open_clocks.py` shows what is left.

**Test.** `cluster.held_calls`, `LeaveTheClockALittleOfEachStandingWait`

**Cost.** Beside large bodies, the monotonic clock of a guest with an open call is four to eight times slow.
