# A GOAWAY disowned requests that were carried out

Found by: the check of the promises, rule `replay-has-original`, seed 11388472

**How it showed.** A try over HTTP/2 was turned away, and its repeat got a replayed reply. With no key it would have been carried out twice. The guest was on a rung of a second, so its client reset many streams.

**The cause.** nghttp2 allows 1,000 resets, and 33 a second. It then queues a GOAWAY that names the last stream so far, and takes new streams until that frame is sent. Our server handled those. The record does not say which frame turned the try away, so that this was its cause is inferred.

**The mend.** That limit is off, since `FrameAllowance` bounds resets already. Our own GOAWAYs stop the taking of requests first.

**The test.** `Http2Test.NoRequestThatWasHandledIsDisownedAfterManyResets`. Without the mend, 50 handled requests lay beyond the GOAWAY.
