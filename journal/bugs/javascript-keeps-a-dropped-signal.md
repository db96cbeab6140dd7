# A request in JavaScript kept a signal that it was told to drop

Script: none. The case is in `tests/languages/javascript/standard.js`.

Found by: a tester

**How it showed.** `new Request(request, { signal: null })` kept the first request's signal, so the copy was aborted along with it. In Node it has none.

**The cause.** The constructor took `null` for an option that was left out.

**The mend.** Only `undefined` inherits the signal. `fetch(request, { signal: null })` goes by the same constructor.

**The test.** `signalsOfRequests`, which is compared with Node.

**The cost.** None.
