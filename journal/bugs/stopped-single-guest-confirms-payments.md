# The name of a stopped guest with one replica was never held

Script: `stopped-single-guest-confirms-payments`. Found by: a tester of [the mend for three](stopped-guest-confirms-payments.md).

**How it showed.** The same scene with `--timing none`. Two guests served under one name, and of 7 confirmed payments the second had 2.

**Cause.** The name was held only while two seats were silent, and such a guest serves on one.

**Mended.** [A stop waits](stopped-guest-confirms-payments.md) until too few seats are left unheard to serve, which for such a guest is none.

**Test.** `AStop.OfASingleSeatIsRefusedWhileThatMayNotHear` in `unit.controller`. **Cost.** None of its own.
