# JavaScript silently differed from Node

Script: none (K40, K41). Found by a model's outside check.

**How it showed.** `statusText` was empty, files had no times, a stream was a body without `duplex`, and `isTrusted` was a plain property.

**Cause.** Each had been left out.

**Mend.** Those four follow Node. Still open: a server's own phrase for a status, odd texts for `Date`, the last bit of `Math`, the newer standard of `URL`, and the rest of K41. Neither conformance suite was at hand, so the runner's excuse stands.

**Test.** `test_javascript.py`: the cases `streamsAsBodies` and `trustOfEvents`, and the tests of files and redirects.

**Cost.** A request whose body is a stream needs `duplex: "half"`.
