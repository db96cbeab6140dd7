# A frame's date could have reversed bounds

Script: none. It was suspected from reading.

Found by: the audit of commit 9f02c04a

**How it showed.** It never did in a running cluster.

**The cause.** `FrameDater` clamped a date between `received_after()` and `received_at()`. Without a stamp from the kernel, and with no earlier look, both are readings of the clock, and the lower bound is read last.
`std::clamp` is undefined for such bounds. In practice Debian's library gives the upper bound, which is right, but a build with its assertions would have aborted.

**The mend.** The upper bound wins.

**The test.** `DatingFrames.NoFrameIsDatedAfterTheLatestEvenIfTheEarliestIs`. It fails without the mend only under `_GLIBCXX_ASSERTIONS`.

**The cost.** None.
