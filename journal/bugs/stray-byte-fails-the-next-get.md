# A stray byte failed the next GET

Script: `stray-byte-fails-the-next-get`

Found by: a model's outside check of release 0.3.0.

**How it showed.** A bank counted characters for its `Content-Length`. After each such response, the next GET got status 0: 10 of 10.

**Cause.** The lax parser kept the surplus as the start of a head, and the connection went back to the pool. A request that was waiting for that connection could even get a surplus that looked like a response.

**Fix.** Any byte but a blank line closes a connection that has no call under way. A response with a surplus in the same read retires its connection before another request can take it. No idle connection to a partner is used while it has unread bytes.

**Test.** `TakesNoSurplusByteForTheNextResponse`

**Cost.** One system call for each GET on a kept connection. A surplus that arrives only after the next request has left still fails that request, since nothing tells it from a response.
