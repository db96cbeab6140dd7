# JavaScript sent the name of a type as a body

Script: `javascript-sends-a-generator-as-its-type-name`

Found by: a tester.

**How it showed.** An async generator, or a stream from a package, left as "[object AsyncGenerator]" in a reply or a call.

**The cause.** Only the runtime's own `ReadableStream` counted as a stream.

**The mend.** Whatever can be iterated with `for await` is one. A package's `Blob` or `FormData` is refused.

**The test.** `bodiesInParts` in `test_what_is_standard_gives_the_same_as_in_node`.

**The cost.** Two more checks for a body that is no string, bytes or stream.

A tester of this mend found that a generator which yields one buffer again and again sent its last chunk in place of each (`javascript-generator-body-repeats-its-last-chunk`). Each is now copied, and the same case shows it.
