# A Go client's timeouts broke its shared HTTP/2 connection

Found by: a model's outside check of clients and connectors.

**How it showed.** One Go client made 100 payments a second with a timeout of 1 s, while its bank took 8 s. Its five patient payments were all cut with `ENHANCE_YOUR_CALM`, and its requests to a healthy guest waited 7 s.

**Cause.** A cancelled request counts against the 128 streams until it is answered, or resets would get round that limit. The client saw free streams, so it repeated each refusal on the same connection, until those repeats had used up its allowance of frames.

**Fix.** A connection that is full, and has a cancelled request, sends a graceful `GOAWAY`. The client opens another, and what it has begun on the first is still read and answered.

**Test.** `AClientWhoseCancelledRequestsFillItsConnectionIsSentToANewOneAndLosesNoAnswer`

**Cost.** Such a client makes one more handshake for each 128 requests.
