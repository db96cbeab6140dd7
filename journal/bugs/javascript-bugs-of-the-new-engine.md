# Three wrong answers that came with the new JavaScript engine

Script: `javascript-misjudges-an-overdraft`, `javascript-equal-texts-differ`, `javascript-for-await-throws-an-old-error`

Found by: a tester of the guests' fixes.

None of these was in commit 9f02c04a. The first two came with [the new engine](javascript-wrong-answers.md), and the third with [the mend of `for await`](javascript-pattern-misses-letters.md).

| how it showed | the cause | the mend, in `sdk/js/mends.mjs` |
| --- | --- | --- |
| `-5000n < -100.5` was false. | The comparison of exponents ignored the sign. | It heeds the sign. |
| A text of 25 KB that was built with `+=` was not `==` to its copy. As the indent of `JSON.stringify`, such a text gave bytes of the heap. | A long concatenation was a rope, which not all of the engine knew of. | It makes no ropes, like the old engine. |
| A `for await` that had thrown once threw the same error at the end of each later run in that call. | esbuild's loop keeps the error in a variable that it never clears. | The build clears it, and the flag beside it. |

The same tester's cases showed an older one: `{ ..."ab" }` was empty. The build mends that too.

**The tests.** `spreadTexts`, `overdrafts`, `longTexts` and `loopsThatRunAgain` in `tests/languages/javascript/standard.js`. It now also compares 9,000 generated operations and calls on values of mixed types with Node.

**The cost.** Each `+=` copies the whole text, as it did at commit 9f02c04a. Build a large one with `join`.
