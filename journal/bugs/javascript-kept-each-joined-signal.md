# JavaScript kept each joined signal

Script: `javascript-leaks-each-joined-signal`

Found by: a tester

**How it showed.** Each request joined its timeout to the program's one signal for shutting down, by `AbortSignal.any()`. That took 16 ms after 1,000 requests, and 70 ms after 4,000. Each kept 1.5 KiB.

**The cause.** `any()` added a listener to each source and never removed it, and a new listener is compared with all the others.

**The mend.** A source has a set of the signals that follow it, which each leaves when it is aborted. As the standard asks, all are aborted before any listener runs.

**Tests.** `test_signals_that_were_joined_to_one_make_the_next_no_dearer`, and the case `joinedSignals`, which is compared with Node.

**The cost.** Guests must be built again. A joined signal that is never aborted still lives as long as its sources do, but slows nothing.
