# JavaScript's runtime overwrote the last match

Script: `javascript-sdk-overwrites-the-last-match`

Found by: a tester.

**How it showed.** After `new URL(...)` or `atob(...)`, `RegExp.$1` held a part of the runtime's own match. It came with [`RegExp.$1` itself](javascript-differs-in-five-corners.md).

**The cause.** Every match was noted, and much of the runtime is written with patterns.

**The mend.** The runtime passes each of its patterns through `unnoted`, which sets a spare flag in the pattern's code. Also, `RegExp.input` can now be set, and to set the other parts does nothing, as in Node.

**The tests.** `test_the_runtimes_own_patterns_leave_the_last_match_alone`, which also searches the runtime for a pattern that was forgotten, and `settingTheLastMatch` in `standard.js`.

**The cost.** One more call for each use of such a pattern, which in return stores no places. It was not measured.
