# A sleep of zero hung a Rust guest

Script: `rust-sleep-of-zero-never-yields`

Found by: a tester

**How it showed.** A task slept for no time, in a loop, until a later request would set a flag. The guest never took that request.

**The cause.** A sleep that was due when it was first polled ended at once, so the executor never asked the host.

**The mend.** Each sleep yields once, and then [takes turns with events](rust-sleepers-hang-the-guest.md).

**The test.** `test_rust_takes_requests_during_a_sleep_of_zero`.

**The cost.** Guests must be built again.
