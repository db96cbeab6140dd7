# JavaScript gave wrong answers

Script: `javascript-frees-a-live-payment`, `javascript-continue-pays-twice`, `javascript-set-misses-a-number`, `javascript-weakmap-hangs-the-guest`

Found by: the audit of commit 9f02c04a.

**How it showed.**

| a program | got |
| --- | --- |
| kept a payment in a closure of an async function that would never go on | freed memory, once with another request's headers in it |
| kept a note on each request in a `WeakMap` | no more replies |
| used `continue` in `for (let ...)` | closures that saw a later turn's variable |
| looked for 3.5 * 2 in a `Set` that held 7 | nothing |
| wrote `(2**53).toString(16)`, `Date.parse("2024-13-45")` or `(o?.f)?.()`, or ended a generator inside a destructuring | decimal digits, a date, no `this`, and an exception |

**The cause.** The engine was QuickJS of March 2021, and most of these were its own bugs. [Our tuning](../javascript.md) collected cycles after every event, which made two rare ones common.

**The mend.** The engine is now QuickJS-ng at its commit 3c8f3d6, whose source is in the npm package `@scriptc/runtime`. All of the tuning is gone: it replaced functions inside the engine, and could not be shown right.
That release still has the bug of `continue`, and takes "2024-00-10" for a date. `sdk/js/mends.mjs` mends both in a copy of its source.

**The tests.** Each has a case in `tests/languages/javascript/standard.js`, which is compared with Node. So are 300 generated programs of closures, loops, async functions, generators, timers and collections.
With the old engine, 88 of the first 100 of those differed from Node or did not end.
Four files of the old engine's own tests run on the new one, as they did on the old. `make languages` takes them from the npm package `qjsc`, which no guest's build needs any more.
Two of their assertions are left out: they want a date's fourth decimal of a second rounded, which neither Node nor the new engine does.

**The cost.** A transfer in the Hono ledger counts 710,000 instructions, and 823,000 with the mends that followed, where it counted 437,000. A module has 1.17 MB, and had 0.99. A guest must be built again, and its project needs the new SDK and package.
