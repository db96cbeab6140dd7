# JavaScript kept a listener that had been removed

Script: none. Found by: a tester, by reading.

**How it showed.** Each request added a listener with the program's one signal for shutting down. Each made the next dearer, even after it had been removed.

**The cause.** `addEventListener(..., { signal })` put a listener of its own on the signal, and nothing but the abort took that away.

**The mend.** Removing a listener removes that one too.

**Test.** `test_listeners_that_were_removed_make_the_next_with_their_signal_no_dearer`.

**The cost.** Guests must be built again.
