# A skip of the clock makes a server's crash final

K47, probably.

Found by: a model's attempt to reproduce K47.

**How it showed.** On a very busy machine, one of over a thousand crashing requests halted a stock Go server. That run left no trace, so this is only a cause that fits. A unit test shows it. On real processes that were paused again and again, 1,581 such crashes amid 87 jumps of the clock were all undone.

**Cause.** Replies are withheld for 100 ms of a bad request's turn. If the clock skipped a stall meanwhile, they left at once, and the crash could not be undone.

**Mend.** From format 5, a skip puts that time off.

**Test.** `Listening.ASkipAmidABadRequestsTurnMakesItsCrashFinalOnlyBeforeFormat5`

**Cost.** None.
