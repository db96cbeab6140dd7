# JavaScript passed a failed stream for a whole one

Script: `javascript-passes-a-failed-stream-for-whole`

Found by: a tester.

**How it showed.** A source queued three rows, closed its stream, and then failed. The client got 200 with two rows, or with none.

**The cause.** A failure dropped the queued chunks, but kept the stream's earlier ending, which was a clean one.

**The mend.** A stream that fails while chunks are queued ends with that failure. Once all have been read, a failure changes nothing. Whoever reads a whole body takes all that is queued at once.
So a body is whole, or it fails. Which of the two, when a source throws just after it has closed, is a race in Node too.

Other ways to a false clean end went with it. A `start` that rejects fails the stream at once, `cancel()` is refused on a stream that has a reader, a released reader reads no more, and a reader has `closed`.

**The test.** `failingStreams` in `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** A few more closures for each reader. It was not measured.

A tester of this mend found that a body was still drained in one go, just ahead of a source that fails after closing (`javascript-drains-a-failed-stream-as-whole`). Its first 32 chunks are now read one by one, much as Node does. `failingStreams` has the case.
Another found that this covered only a body's first page (`javascript-drains-a-failed-second-page-as-whole`). The 32 are now counted from when the queue was last empty.

A third found that no count is right (`javascript-drains-cached-pages-as-whole`). A body now takes all that is queued, and at its end looks whether a `start` or `pull` that gave over three chunks fails without waiting for anything.
That is when Node would still be reading. `test_a_stream_whose_source_failed_is_never_a_whole_body` shows it.
