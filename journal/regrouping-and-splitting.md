# Regrouping the tree, and splitting the sequencer and the follower

An engineer who was new to the code stumbled on three things. `src` had 27 sibling folders. The words were
private ones, such as desk, vault and appetite. And the two classes at the heart of the protocol had been cut into files
rather than into parts: `Sequencer` was 50 methods in four files, and `Seat` was 33 fields in three. No piece of either
could be tested alone.

## How we knew that nothing changed

The simulator prints a fingerprint of every event of every run, with its instant. A refactoring that
keeps the fingerprint has kept the order of every message, write and timer. So each step was held to that, which is much
stricter than the tests.

| step | seeds | fingerprint before and after |
| --- | --- | --- |
| Ten folders, and the new words | 600 | `66ad5a7cd86b90e6` |
| The follower's parts | 600 | `66ad5a7cd86b90e6` |
| Both classes' parts, on the code with the bug fixes of that time | 3,000 | `bc6cb34e71727acb` |

The move and the renaming were scripts, so that work in progress could be put through them too. Their
regular expressions renamed a CMake function, a test's own `Seat`, and the "standing queue" of a comment. The compiler found the first two.

## The parts

| of | part | its job |
| --- | --- | --- |
| `Sequencer` | `Recovery` | Waits for enough fenced seats, and fetches the most advanced log. It exists only until the epoch begins. |
| | `Replicator` | One follower's way from fence to admission, and feeding it. It was a struct of 20 public fields. |
| | `ProgressTracker` | The followers together: quorums, swaps and lag. |
| | `Backpressure`, `ActivityForecast`, `EpochClock` | When to refuse, when the guest needs time, and its clock. |
| `Follower` | `DurableLog` | Entries, snapshot, and what is synced. |
| | `Proposer` | Proposals and offers. |
| | `CheckpointVerifier` | Its replica's hashes against the agreed ones. |
| | `ReportTimer` | When to report. |

## What was weighed

- **One replicator for all followers**, which is the old `sequencer_peers.cpp` with a class around it. It would have needed callbacks into
  the decider, the vote and the recovery. With one for each follower, `supervise()` returns what is due and the sequencer acts, so no part calls back.
- **Taking the sealing out too.** An entry draws on the decider, the checkpointer, the timekeeper and the forecast. A sealer would have held
  references to all four, and been the sequencer under another name. So `sequencer.cpp` is still about 450 lines, of which most join parts.
- **`ApplyBatch`** for what a replica is given to run. A batch is already an entry that holds inputs, so it became `ApplyPlan`.
- **Three libraries for the protocol**, not one. The gateway's side and the host's side now cannot include each other.

## One name for each class

A script then listed the top-level classes, structs and enums of all namespaces. About forty names stood for two or more, and `Options` stood for ten. Namespaces kept the compiler
content, but a search for `Status` or `Log` did not lead to one place. Each now has a name of its own, and `tests/layout` keeps it so.

- **Which side to rename.** The class that is nearer the centre kept the short name, such as `Decision` and `Proposal` in the protocol. The management API's JSON objects became `…View` and `…Request`.
- **`Poll`** was both a message and the loop's step. The step has the usual meaning of the word, so the message became `RenewOffer`.
- **`newcomer`** stays in the status beside `learner`, and the file `deed` keeps its name, because scripts and disks outside the project know them.
- **A median for any number of seats** was weighed against an assertion. The placement's triples and the audit are written for three as well, so a general median would
  only have hidden that. The number is `kSeats`, the code that needs three has a `static_assert`, and `median` stops the process if it is given more proposals than there are seats.

The test's pattern is a little wider than the script's, and at once found a clash that the script had missed: a plain `enum File` beside the disk's `File`.
The fingerprint of 600 seeds was `f5a7274e1a313084` before and after.
