# JavaScript pulls a stream only once for a read

Script: none. Found by: a tester, by reading. **Open.**

**How it shows.** A stream's source gives nothing at its first `pull`, and the first read comes some time after the stream was made. That read is never answered. In Node it is.

**The cause.** Node pulls once ahead, and again for the read. This runtime pulls only for a reader that waits.

**Why it is open.** No mend was built. A second pull for the same read would make a source that gives its chunk later, without returning a promise, give it twice: a wrong answer in place of a hang.
Pulling ahead as Node does would change when every stream's source runs, and there was no time left to test that. A source that gives a chunk or closes at each pull is safe.

**Test.** `test_a_stream_whose_first_pull_gives_nothing_is_pulled_again_as_in_node`, which is expected to fail.
