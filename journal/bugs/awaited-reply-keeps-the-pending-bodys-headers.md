# An awaited reply kept the headers of the pending body

Found by: a model's outside test, on the way to 0.4.0.

**How it showed.** Middleware compressed a handler's 202. The client got the store's plain value, labelled as gzip, after its card was charged.

**Cause.** The value replaced the body, and every header stayed.

**Fix.** The headers that describe the replaced bytes are dropped, in the replica and in Go's native stand-in.

**Test.** `Awaiting.TheValueComesWithoutTheHeadersThatDescribeThePendingBody`
