# JavaScript sent a used body again, empty

Script: `javascript-resends-an-empty-body`

Found by: a tester of clients and SDKs.

**How it showed.** A guest passed `request.body` to `fetch`, and tried again after a 503. The partner got an empty body, and the client was told that it was stored. Node throws there.

**The cause.** Streams had no mark for having been read.

**The mend.** A stream is marked at its first read, or when it is cancelled. To use it as a body then throws a `TypeError`, and `bodyUsed` says so.

**The test.** Fifteen new cases of `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** Guests must be built again.
