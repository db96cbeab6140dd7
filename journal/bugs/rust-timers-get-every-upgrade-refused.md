# Rust's timers got every upgrade refused

Script: `rust-timers-get-every-upgrade-refused`

Found by: a model's outside check of the fixes of upgrades and SDKs.

**How it showed.** With timers due faster than the bank answered, 4 of 4 upgrades were refused.

**Cause.** A finishing program got no timer's event, but could still take timers, as Rust's does after each timeout. Their work was now awaited.

**Mend.** `Engine::gives_timers` refuses every old program. It ends the journal then, so no replay takes that timer.

**Test.** `FinishingProgram`

**Cost.** None.
