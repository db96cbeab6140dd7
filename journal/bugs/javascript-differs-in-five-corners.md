# JavaScript differed from Node in five more corners

Script: `javascript-reads-a-spent-body-as-empty`, for the last row.

Found by: a tester.

| how it showed | the cause | the mend | the case in `standard.js` |
| --- | --- | --- | --- |
| In code that was given to `eval`, a `for await` that was left early went on before its iterator had closed. | QuickJS closes it like any other iterator. esbuild writes such loops out, but does not see that code. | The compiler emits an `await` on each way out: `native/awaited_close.h`. | `loopsInEval` |
| The guest crashed on the `arguments` of a generator that had been collected. | Outside strict mode they point at the parameters, and the collector did not see [that edge](javascript-frees-a-waiting-payment.md) either. | It does. | `argumentsOfGenerators` |
| `RegExp.$1` and its kin were `undefined`. | QuickJS lacks them. | `native/last_match.h`. | `lastMatch` |
| `TextEncoder` had no `encodeInto`. | | It has. | `encodeInto` |
| After `await request.text()`, `request.body` was an empty stream. And a write to the chunks of a clone changed the original's. | A spent stream was not locked, and `tee()` gave both branches the same bytes. | It stays locked, and one branch has copies. | `spentBodies` |

**The test.** `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** Each match of a pattern stores its places, and keeps its text alive until the next. A clone of a streamed body copies it. Neither was measured.
