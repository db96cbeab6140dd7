# A quicker build and CI

CI took 45 to 57 minutes on 32 cores. Its steps ran one after another, and most left cores idle: a suite was one test however long, and 135 cases of languages and clients ran singly.
All figures here are from single runs on a busy machine. Differences under 20% are noise.

## What each change gains

| change | before | after |
| --- | --- | --- |
| Batches of ten sources, and a lazy `TERCET_FIELDS`: the program and all tests | 76 CPU-minutes | 27 |
| Batches alone, on `protocol/sequencer` | 67 CPU-seconds | 20 |
| The lazy macro alone, on the same | 67 | 43 |
| `-O1` under the address sanitizer, on one batch of `gateway/core` | 68 | 47 |
| ccache: the program and all tests, when another checkout has compiled them | 27 CPU-minutes | 1 |
| A test for each Python case, or class that shares a cluster | A test for each file, and the languages in series | 272 pieces |

## Where the time goes now

| work | cost | longest piece |
| --- | --- | --- |
| Building for the address sanitizer, at `-O2` | 73 CPU-minutes | |
| Building for the thread sanitizer | 33 | |
| Building the fuzzers | 14 | |
| Building the last release | 15, where its own `make` takes 37 | |
| Unit tests and simulator | 21 | 59 s |
| Unit tests under the thread sanitizer | Over 27: that was the first 31 shards, of about 70 | 233 s, a shard of the gateway's |
| Real processes | 2,566 s, to be shared by 16 jobs | 192 s, `promises` |
| Tests that bound real time | 553 s, to be shared by 6 jobs | 34 s |

The pieces with real processes were run four at once on four cores, twice as dense as in CI. None failed for that.

## Choices

- **One pool for all presets.** A CTest run for each would wait for the longest test nine times. `tools/run-tests` copies every build's tests into one list.
  Each sanitized test gets its own folder of reports, so a report now names its test.
- **Python cases are listed when CTest starts**, for about 2 s. A list made by CMake would miss a new case until the next configuration.
- **A test with no label runs among the clusters.** A forgotten label then costs time, and does not starve a cluster beside the simulator.
- **clang-tidy reads batches named `UnifiedSource*.cpp`.** Under other names its analyzer skips included sources. `tests/linters` plants a null dereference to hold that.
  Batches also hide missing includes, so each source is compiled alone with `-fsyntax-only`.
- **The last release is built from unchanged source**, at `-O1`, with each library as one batch. The 32 sources whose names may clash are compiled alone.

## Tried or considered, and left

| idea | result |
| --- | --- |
| `-Og` under the address sanitizer | 33 s for that batch. How much slower the nodes would run was not measured. |
| `-O1` for unit tests | A sanitized batch compiles in 55 s, not 37. Earlier trials ran three to six times faster. It was left before the sanitized suites' cost was known, and should be tried next. |
| `-g0` | 21.8 s against 22.5 |
| `--param=ggc-min-heapsize=1048576` | About 10% less, for a third to a half more memory |
| Precompiled headers | Not tried with batches, which already read the headers once for ten sources. ccache would need its checks loosened. |
| Giving clippy serde for every crate | 23 s a run. With only the crate's own dependencies, 2 s. |

## Remembering what has passed the lint

With a warm compiler cache the lint is most of CI: its largest batches take over 400 CPU-seconds each. So a pass is recorded under a hash of the flags, the tools, their settings and every included file.
The slowest took about 800. With warm caches on 32 idle cores, the lint then took 41 s, and the three phases of tests 486, 196 and 120 s. One shard under ASan, which began late, made up half of the first. A run with cold caches has not been timed.
