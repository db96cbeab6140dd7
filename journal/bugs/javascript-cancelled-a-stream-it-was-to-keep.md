# JavaScript cancelled a stream that it was told to keep

Script: none. Found by: a tester, by reading.

**How it showed.** A loop read a stream's first row with `preventCancel`, and left. A second loop then found the stream ended, with its other rows gone.

**The cause.** The stream's iterator took no options.

**The mend.** It obeys `preventCancel`, also through `values()`, which was missing.

**Test.** The case `aLoopThatIsToldNotToCancel`, which is compared with Node.

**What is left.** Used by hand and not in a loop, the iterator locks its stream only at the first `next()`, cancels nothing before that, and drops the reason given to `return()`. No test shows that.

**The cost.** Guests must be built again.
