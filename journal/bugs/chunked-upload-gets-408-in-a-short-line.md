# A chunked upload got 408 in a line of 2.5 s

Script: `chunked-upload-gets-408-in-a-short-line`

Found by: a model's outside check of clients and connectors.

**How it showed.** 2 MiB with no stated length got 408 after 33 s, where the same with a length took 2.6 s. 7e8ce1c3 has it too.

**Cause.** Each read went to the back of the guest's line, and the waits counted against the client's 30 s. The rule was written once for each version of HTTP.

**Mend.** `PacedRequest` replaces both. Every byte is still charged, but a request waits again only when it has grown fourfold, and its waits are left out of the 30 s. The script's upload now takes 9 s.

**Test.** `ServerTest.AChunkedBodyIsChargedWhole…` and `TheWaitForATurnIsNotHeldAgainstTheClient`. HTTP/2 has none of its own.

**Cost.** Such a body is read up to three times its size ahead of its turn.
