# JavaScript differed from Node in loops and in teed streams

Script: none. The cases are in `tests/languages/javascript/standard.js`.

Found by: testers of earlier mends. The endless stream was found by reading.

| how it showed | the cause | the mend | the case |
| --- | --- | --- | --- |
| A `for await` over an iterator whose `next` gives no object ran for ever on `undefined`, where Node throws. | esbuild wrote such loops out, and its version checks nothing. | The engine's own loop, which [was mended for `eval`](javascript-differs-in-five-corners.md), now runs them all. | `malformedIterators` |
| A generator that was ended at a `yield` before the `of` of a loop never closed that loop's iterator. | QuickJS compiles that part before it knows which kind of loop it is. | It looks ahead for the `of`. | `yieldsInHeads` |
| An async generator that was ended at a `yield` in an array's pattern threw a `TypeError`. | It closed an iterator that had already ended. | It closes ordinary iterators as other functions do. | `yieldsInHeads` |
| `tee()` gave nothing until its source had ended, so an endless source used up the memory. No cancellation reached the source. | It read the whole source first. | It reads a chunk when a branch wants one. | `teedStreams` |
| `reader.closed` was a new promise each time. | | It is kept. | `teedStreams` |

**The test.** `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** A clone of a streamed body is read chunk by chunk. That was not measured.
