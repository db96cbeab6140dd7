# Old rust program eats new timers

Script: `old-rust-program-eats-new-timers`

Found by: a model's outside check of a tenant's work with the SDKs, at 7e8ce1c3.

**How it showed.** An old program took 36 of its successor's 2,000 timers.

**Cause.** The host gave a timer to whoever asked, and Rust asks at each timeout.

**Mend.** An old program is given none.

**Test.** `DrainingProgram`

**Cost.** It needs format 5.
