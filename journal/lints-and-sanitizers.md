# What the lints and sanitizers found

At 1633007 CI ran only the formatter and the tests. The address sanitizer and the fuzzers had been run by hand, and the thread sanitizer never,
although every node has pools of threads. We added them all, and had to decide what each may fail a change for.
The times below are from a shared machine with a load of 35 to 75 on 32 cores.

## They found very little

| tool | reports at first | what became of them |
| --- | --- | --- |
| GCC with 18 more warnings | 143 | 137 were narrowing conversions, and that warning stays off. We turned on 13 that reported nothing. |
| clang-tidy, on 329 sources | 60 | 11 were mended. The rest were advice or false; 25 of them asked for a `reserve()`. |
| pylint's errors and warnings | 65 | 2 were mended. 14 came of two suites that each have a `faults.py`, so each suite is linted alone. |
| shellcheck | 3 | All were mended. |
| address, leak and undefined behaviour, on the unit tests, every cluster test and the promises | 0 | |
| thread, on the unit tests and every cluster test | one race, in 15 processes | It is inside OpenSSL, and we take it to be false. |

None of the mended ones was a bug that a user had met. The nearest were `from_milliseconds`, which rounded negative times the wrong way, and a
`bind` on a socket that might not have opened. So the tools are there for the next change, not for this one.

The race is between two handshakes that compare the authority's key id, which the first of them has cached under a lock. Debian's OpenSSL is not
built with the sanitizer, which sees its `malloc` and `memcmp` but none of its atomics. `tools/tsan.supp` suppresses races with a frame in
libcrypto, and nothing else. A race of ours on an OpenSSL object alone would be hidden too.

## A report must not depend on a test

A cluster rides out the death of a node, tests kill nodes, and nobody reads the exit status of a detached one. So each process writes its
reports to a file, and `tools/fail-on-reports` fails if there is any. We planted five bugs in real nodes. **The test passed each time**, and the
run failed:

| planted | processes that reported |
| --- | --- |
| a use after free, a heap overflow, a signed overflow and a leak, each as a host shuts down | 7 of 7 hosts, for each |
| a counter shared without a lock between the loop and its workers, in a test that kills every node | 12 |

There was a hole all the same. The child process that tries out a module starts with an empty environment, so its report would have gone to a
pipe, and the module would merely have been refused. It now inherits the sanitizers' settings.

## Which tests

Under the thread sanitizer, three cluster tests and one unit test failed. One moves 66 MiB of inputs through a rebuild, and ran out of its 60 s.
The others inject a pause or a slow CPU, whose helper is a `clone` that shares the node's memory. It does not work there, and once the host died.
Loosening tests for the sanitizers would have loosened them for all, so `tests/sanitized` names a dozen that bound no time, and runs them unchanged.
It names those to run, not those to skip, so that a new test cannot make CI depend on the speed of a sanitized node. The first eleven passed six times
each under the thread sanitizer, and once on two cores under the address sanitizer.

## Fuzzing with a fixed seed

A fuzzer with a fresh seed would sooner or later fail a change for a bug that it did not make. With a fixed seed, fixed addresses and 30,000
inputs, four of the five fuzzers reached exactly the same coverage twice; the HTTP one reached 1,272 and 1,281 edges. So `make fuzz` is nearly
repeatable, and finds shallow mistakes. Searching is for long runs by hand.

It earned its place within the hour. The snapshot format's version was raised, and the snapshot fuzzer, which had the old number written into it,
died on its first input. `make test` had compiled it without complaint. It now takes the version from the format's own header.

## What it costs

clang-tidy took 4,500 CPU-seconds, which on two cores is 37 of CI's 90 minutes, and each sanitizer needs a build of its own. So with fewer than eight
cores CI gives clang-tidy one source in eight, leaves out the thread sanitizer, and says so.
