# Two programs in an upgrade

**The problem.** `slow-call-spoils-an-upgrade`: beside calls of 4 s, changing one variable refused 336 of 2,400 payments and held others for 3.8 s. No new request was taken until the old program had answered all of its own.

| option | why not |
| --- | --- |
| Serve on, and upgrade at a moment with nothing open | At 1,000 payments a second there is no such moment. |
| Give the open requests to the new program again | The old one has committed and called for them, so it would charge twice. |
| Keep the old program's memory in the undo log | The new program needs that log for its own crashes. |
| **Copy the old program's memory aside, and let it drain** | Chosen. Clearing the memory walks each page anyway. |

The engine still has one current process. The supervisor swaps the two, and hands over the clock, the mounted files and the store's reserve. So replies, calls and charges need no second path, and a guest that is not draining pays nothing.

**Who may drain.** Two programs on one SQLite file or one appended log would damage it, so only a program with no file but the store does. A lock or a counter that such a program keeps in memory cannot be seen, so the tenant must ask, with `--overlap`. It was first on by default, which would have silently broken a mutex that is held across a call.
The script's guest is built for the store, but has committed nothing, and so was refused as one whose memory would be lost. A module that imports `store_commit`, never asks to save and has `--overlap` is now taken to keep its state there.

**What went wrong.** The limit on draining is on the guest's monotonic clock, so that no pause uses it up. Seed 134 of the story `notifier` ended a drain at once: just after a held span, and before the next jump, a young guest's uptime is below zero, and an unsigned comparison took that for the far future.

**Modules.** A snapshot after the upgrade may still need the old module. A timer in the sequencer would be a guess, so the outcome says that a program drains, and its module stays until the next upgrade.

`tests/unit/guest/replica/draining_test.cpp` and `tests/cluster/notifier_cases.py` test it, and `benchmarks/upgrade/run.mjs` times it.

**As measured**, once each, with the whole cluster on four shared cores of a machine with a load of 30 to 45. The script's 2,400 payments all got 200: the slowest in 99 ms with `--overlap`, and in 3,975 ms without. With an issuer that takes 300 ms:

| guest | payments a second | right | p99 before the upgrade, and from it on |
| --- | --- | --- | --- |
| C | 1,000 | 6,000 of 6,000 | 361 and 368 ms |
| Go | 200 | 1,200 of 1,200 | 421 and 567 ms |
| Go | 500 | 2,544 of 3,000 | 2.9 and 10 s |
| Go | 1,000 | 1,663 of 6,000 | refused before the upgrade too |
| JavaScript | 1,000 | 2,962 and 2,907 of 6,000 | refused before the upgrade too |

So 1,000 a second is not shown in Go or JavaScript. In the runs whose status was read, the meter had slowed the guest, to 29% (JavaScript) and 7% (Go at 500). Whether that is the machine, or Go polling hundreds of open connections, was not traced.
