# More wrong answers of JavaScript

Script: `javascript-pattern-misses-letters`

Found by: a tester of the clients, and the author of the fix for `javascript-frees-a-live-payment`.

**How it showed.** Expressions were compared with Node. With the old engine `/[A-Z]/iu` matched no letter, `23:59:59.999999` was the next day, a date's zone was ignored, and some numbers were not written in their shortest form.
`clearTimeout` ignored an id that was a string, a listener outlived its `signal`, and a stream stayed locked after a `break`.

The same comparison, and generated programs, found three more in the new engine. A `for await` that was left early did not wait for its iterator to close. `BigInt.asUintN` gave negative numbers. Some powers of two had a digit too many.

**The mends.** [The new engine](javascript-wrong-answers.md) mends the first four. The next three were the SDK's own. The build now has esbuild write `for await` out as a loop with `finally`, replaces `asUintN`, and mends the search for the shortest digits: see `sdk/js/mends.mjs`.

**The tests.** The cases from `patterns` to `loopsThatAreLeft` in `tests/languages/javascript/standard.js`.

**The cost.** None that can be measured. The engine's own `for await` [was mended later](javascript-loops-and-tees.md), and esbuild no longer writes it out.
