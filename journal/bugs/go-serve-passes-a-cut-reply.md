# Go's `Serve` passed a cut reply for a whole one

Script: `go-serve-passes-a-cut-reply`

Found by: a tester.

**How it showed.** A handler wrote less than its `Content-Length`, or an `httputil.ReverseProxy` lost its upstream in mid-body. The client got 200 with the part, and that was recorded under its key. Behind Go's own server it got 502.

**The cause.** `Serve` replaced the handler's length with that of what had been written. And the proxy aborts only if the request's context names a server, which it did not.

**The mend.** The context names one. A body that falls short gives 502, and a write beyond the length fails, as in `net/http`. A panic gave 502 already.
The other SDKs take a whole body or none: in C and Rust a reply is one buffer, and in JavaScript a stream that fails gives 500.

**The test.** `test_a_reply_that_is_cut_short_gives_502`, on the SDK and on Go's own server.

**The cost.** One more copy of each request's struct. It was not measured.
