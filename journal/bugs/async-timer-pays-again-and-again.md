# Async timer pays again and again

Script: `async-timer-pays-again-and-again`

Found by: a model's outside check of cases from public bug reports, at 7e8ce1c3.

**How it showed.** One timer paid four times in 10 s.

**Cause.** An async handler was refused only after it had begun, and its rest ran on.

**Mend.** It is refused before it runs. A body that returns a promise in another way crashes the guest.

**Test.** `test_a_program_with_an_async_timer_does_not_start`

**Cost.** That mistake is a crash, as in C and Rust.
