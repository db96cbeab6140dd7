# JavaScript's last silent differences, and its forms and encodings

Script: `javascript-differs-from-node`

**The problem.** [126 tests](javascript-conformance.md) differed from the standard or from Node with no error. And there was no top-level `await`, `Blob`, `FormData`, or encoding but UTF-8.

## Libraries were tried first

Each ran its suite in a real guest. Times are of the guest's clock, at the default speed.

| | tried | chosen |
| --- | --- | --- |
| Iterator helpers, `groupBy`, `fromAsync`, `Promise.try`: 726 tests | The engine's own fail 71. `core-js` fails 15, and is 262 KB. | Ours fail none. They are generators and `for...of`, which close an iterator just when the standard says. |
| `Blob`, `File`, `FormData`: 377 tests | `fetch-blob` with `formdata-polyfill` fails 54, and `formdata-node` 60. In each, 20 are unequal values, such as a size of 2.5. | Ours. Those that fail, and that Node passes, need `MessageChannel` or `textStream()`. |
| Parsing a multipart body | `@remix-run/multipart-parser` was built in. It took 1,309 ms for 500 KB, and takes a backslash in a name for an escape. | Ours takes 12 ms, by `memmem`. Types are parsed by `whatwg-mimetype`. |
| Encodings, and their streams | `@exodus/bytes` | It. UTF-8 stays native. |

`groupBy` was first written in JavaScript too, and took 133 ms for 10,000 items, against 17. It is now a mend of the engine's.

**The cost.** A `map` and a `filter` over an iterator of 10,000 take 150 ms, against 23. Starting takes 13.4 ms, against 10.2. A new project's module grew by 15 KB. Making a `Response` with two headers costs 2% more. Latin-1 and Shift JIS take about 3 ms for each KB.

## What the work found

- `new (new A().B)(1)` called `B` as a function. test262 has no such case: our own `fromAsync` met it.
- A number format with `currencySign: "accounting"` and no sign said "standard" in `resolvedOptions()`.
- Once `Blob` existed, a test showed that `request.body` became another object after `new Request(request)`.

## What is left of the 126

Immutable buffers are gone, as in Node. Two tests of streams throw, when the program has replaced `Promise.prototype.then`. One difference stays on purpose: a stream may be a request's body without `duplex: "half"`, as it has been here and is on Workers. Node throws, and the bytes sent are right.

"Fails in Node too" did not prove the same value, so those failures were compared with Node 20 and Node 26, message by message. Of test262's 106, 90 are word for word those of one Node. Of the web's 306, 253 are.
The rest were read, up to two of each file, and are model-labelled. They throw or differ in wording, but for these: an error's `stack` has another descriptor, as has `isTrusted`; a cloned response's chunks are other objects with the same bytes; and a write to an invalid index of a typed array, by way of another object, calls the value's `valueOf`.

## Top-level `await`

The bundle is the body of an async function, so the engine needs no module loader. A guest says that it is ready when that ends. But an upgrade's calls leave only after "ready", so a program that calls out at its top level says it then, and its requests wait in JavaScript.
