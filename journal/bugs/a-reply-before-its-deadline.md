# A reply could beat its deadline

Script: `reply-beats-its-deadline`

Found by: the audit of commit 9f02c04a

**How it showed.** The suite `promises` failed now and then on busy cores, on `not-before-deadline`.

**The cause.** A request that has more behind it in one read is *merged*: the kernel's stamp is that of the later bytes, so it may be given the tick before that stamp. HTTP/2 took "more behind it" from a count of bytes that no frame had accounted for.
A frame that nghttp2 ignores left up to 15 bytes in that count for good. Every lone request of the connection then looked merged, and could get the tick before it had come.

**The mend.** A request is merged only if another frame begins after it in the same read.

**The test.** `Http2Test.ARequestIsMergedOnlyIfMoreCameBehindIt`.

**The cost.** None.
