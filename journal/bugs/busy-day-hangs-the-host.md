# A guest that was never idle for a day hung its hosts

Script: `busy-day-hangs-the-host`

Found by: the audit of commit 9f02c04a.

**How it showed.** In its 25th hour, a guest that polls took a thread of each host for ever.

**The cause.** A clock counts from its last jump, and such a guest makes none. `Clock::count_at` cut the span since then to a day. So the interpreter was told to stop where it already was, and the engine asked again without end.

**The mend.** `count_at` is exact for any span. It needs no format: within the first day the answer is the same, and beyond it an older replica does nothing at all.

We read the engine for other limits that only age reaches. Its counts of instructions, requests, calls and keys have 64 bits, and the first of those lasts 58 years at the highest speed. The two indexes of keys hold 31 and 32 bits of a number, and both allow for wrapping round.

**The test.** `Clock.FindsTheCountOfAnyTimeHoweverLongAgoItLastJumped`.

**The cost.** None that can be measured.
