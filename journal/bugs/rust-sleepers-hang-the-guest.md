# Sleeps that were due hung a Rust guest

Script: `rust-sleepers-hang-the-guest`

Found by: a tester of clients and SDKs.

**How it showed.** 150 handlers slept for 1 ms at a time until a call had ended. The guest never took that result, or another request.

**The cause.** The reactor rang any due alarm before it asked the host. Once a round of the sleepers took longer than their sleep, one was always due.

**The mend.** Alarms and events take turns.

**The test.** `test_rust_takes_requests_while_a_sleep_is_always_due`.

**The cost.** One more host call between two alarms that are due. Guests must be built again.
