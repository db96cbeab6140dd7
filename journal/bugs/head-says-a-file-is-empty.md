# HEAD said that a file was empty

Script: `head-says-a-file-is-empty`

Found by: a tester of clients and SDKs.

**How it showed.** Go's `http.ServeContent` on 5,000 bytes gave `Content-Length: 0` to a HEAD.

**The cause.** A server leaves the body out for a HEAD, and the gateway wrote the length of what it had.

**The mend.** A reply to HEAD that has no body gets no length, which RFC 9110 allows.

**The test.** `ServerTest.AHeadThatIsAnsweredWithNoBodyGetsNoLength`.

**The cost.** None.
