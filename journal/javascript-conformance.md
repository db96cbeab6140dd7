# JavaScript beside its two suites

**The problem.** Over thirty wrong answers had been found one by one, in 1,732 lines of hand-written web classes and an engine with 42 patches. Neither had run a conformance suite.

**The runner** posts each test to an ordinary guest, which evaluates it, replies and exits. `--restart-on-crash` then gives the next test a new engine. At first the guest exited by a timer, 10 ms after its reply, and some 25 tests failed by what the last one had left behind.

## The engine

No release could be pinned. Debian 12 has no QuickJS, conda-forge has only a native build of the other fork, and `@scriptc/runtime` has nothing after 0.1.7. So no patch could go, and test262 added ten: when a computed key becomes a string, a sealed array's length, a function's length, and five cases of an array that is changed while a method works on it.
The engine turned out to have `DOMException`, `atob` and `btoa`, so ours went.

## What replaced what

| | tried | chosen |
| --- | --- | --- |
| Streams | `web-streams-polyfill` 4.5.1 | It. |
| Parsing a URL | `whatwg-url` 14 takes 35 million instructions to load and 4.8 million for a URL, and fails 6 of the suite's parsing cases in a way that Node does not. `whatwg-url-minimum` takes 0.85 million, and fails 1. Ours took 0.43 million. Ada is not on npm under its own name, nor in Debian 12. | `whatwg-url-minimum`, behind one pattern that cuts up a URL in normal form. |
| `URLSearchParams` | That package's passes the suite. But our own cases showed that its iterator hands out its inner pairs, and 400,000 generated URLs that it garbles the neighbours of a bad escape. | Ours stays. |

So a suite is not enough: the same package also took `[::1.2.3.04]`, which `url.js` now refuses.

| instructions for a request, of 200 | before | after |
| --- | --- | --- |
| A fixed reply | 127,000 | 119,000 |
| JSON in and out | 231,000 | 221,000 |
| With `new URL(request.url)` | 451,000 | 181,000 |
| And a query parameter | 547,000 | 301,000 |
| Making a `Request` for a call | 527,000 | 282,000 |
| Echoing a body as a stream | 608,000 | 640,000, and 12 million once |
| Starting | 7.7 million | 8.9 million |

One case of `test_a_stream_whose_source_failed_is_never_a_whole_body` went: a source that gives single rows, closes, and then throws. Node takes that body for whole too.

## What is left

`tests/languages/javascript/conformance` lists each failure. The groups are model-labelled, by patterns on names and messages.

| | test262 | Web Platform Tests |
| --- | --- | --- |
| Ran | 42,933 | 19,493 |
| Throw, or lack the API | 1,373 | 8,237, of which 7,746 are other encodings than UTF-8 |
| Fail in Node 20 too | 114 | 290 |
| Cannot be judged by this runner, or be in a bundle | 4 | 182 |
| Differ by reflection, or allow what Node refuses | 20 | 29 |
| Newer than ES2022, and not as the standard says | 77 | |

The last row is the gap. Node 20 has none of those, but later ones do. It needs a newer engine, or `core-js` for iterator helpers. And "fails in Node too" does not prove the same value.
