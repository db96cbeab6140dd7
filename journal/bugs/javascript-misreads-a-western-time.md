# JavaScript misread a time west of Greenwich

Script: `javascript-misreads-a-western-time`

Found by: a tester of JavaScript.

**How it showed.** `new Date("2024-02-29 10:20:30-05:00")`, as Python and PostgreSQL write it, was 05:00:30 UTC. The old engine had called it invalid.

**The cause.** After the time of day the parser skipped the minus, and took the offset for another time.

**The mend.** It keeps the minus: see `sdk/js/mends.mjs`.

**The test.** `dates` in `tests/languages/javascript/standard.js`.

**The cost.** None.
