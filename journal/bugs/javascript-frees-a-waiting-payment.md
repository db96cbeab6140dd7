# JavaScript freed a waiting payment, and three more wrong answers

Script: `javascript-frees-a-waiting-payment`, `javascript-throw-mixes-up-accounts`, `javascript-push-reads-freed-memory`, `javascript-hiding-a-stack-throws`

Found by: a tester of JavaScript.

The first two were in commit 9f02c04a too. The others came with [the new engine](javascript-wrong-answers.md).

| how it showed | the cause | the mend, in `sdk/js/mends.mjs` |
| --- | --- | --- |
| An async function awaited a promise that only a closure's payment could resolve. After a collection, that closure read freed memory. | The collector did not see the edge from a closure to a variable of a function that has not ended. | `sdk/js/native/open_variables.h` counts those edges while it looks for the dead. An abandoned function is still freed. |
| After an exception in a loop, closures saw the next turn's `const`, so one account was refunded twice. | A block's variables were closed only when it was left in the ordinary way. | They are closed when it is entered, too. |
| `new Array(4).push(x)` filled the array with whatever the heap held. | A quick path took the length for the count of elements. | It is taken only if they are equal. |
| `error.stack = undefined` threw. | The setter took only strings. | It takes anything. |

**The tests.** `waitingFunctions`, `closuresAfterAThrow`, `pushAfterHoles` and `hiddenStacks` in `tests/languages/javascript/standard.js`. `test_cycles_are_freed` now also leaves functions waiting.

**The cost.** A collection goes through the objects twice more.
