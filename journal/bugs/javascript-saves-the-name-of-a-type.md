# JavaScript saved the name of a type in place of an upload

Script: `javascript-saves-an-upload-as-its-type-name`

Found by: a tester.

**How it showed.** `await writeFile(path, request.body)` succeeded, and the file held "[object ReadableStream]".

**The cause.** Whatever was not bytes was made a string. Some options were ignored as silently.

**The mend.** `node:fs/promises` gathers a stream or a list before it writes, and all else but strings and bytes is refused. So are the options that are not supported.

**The test.** `test_a_file_gets_the_bytes_of_a_stream_and_never_the_name_of_a_type`.

**The cost.** A program that wrote a number to a file now gets a `TypeError`, as in Node.

A tester of this mend found that it refused the flag `a+` as well (`javascript-append-refuses-its-flag`). That is accepted again, and the same test shows it.
