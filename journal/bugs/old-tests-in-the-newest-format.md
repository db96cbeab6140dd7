# The older unit tests never met format 4

**The problem.** A review of what the tests had lost found hardly a line that was eased. But the tests of the replica and of the gateway's core give their guests format 1, or name format 3.
So when format 4 came, their crashes, upgrades, restores and failovers stopped testing what a new guest runs, with no line changed.

| option | |
| --- | --- |
| Move them all to format 4 | Format 3's logs must still replay, and these tests are what holds its behaviour. |
| Make each a parameterized test | Some 750 cases to edit. |
| **Run both programs once more, with a variable that raises the format** | Chosen. It takes about 190 s of one busy core. |

**What it found.** All 215 cases of the gateway passed. Of the replica's 533, 16 failed.
Twelve assert what only an earlier format does. They are left out by name, each with its reason.

The other four, of `RestoredCalls`, showed a regression. A call now asks whether the store is full, and that made each rehearsal mount the guest's files.
So a timer that drew random bytes and then called lost 4.1 ms of its guest's clock at the default `--data-mib`, where all its work had taken 0.3 ms.
The first guesses were wrong: that the clock stood for the open call, and that two calls shared a key. The calls' times showed exactly 4,096 µs, which is 16 µs for each of 256 MiB.
A rehearsal that has used no file now does not ask. Its call never leaves, and the real one is still refused if the store is full.

**What was eased, and stays so.**

- The test of Go workers that never rest runs at 100 mips and repeats its requests. On full cores, with no repeats, all 20 requests were answered within 0.2 s at 100 mips. At the default speed, 2 of 10 got 503.
- The test of streams whose source fails lost its case of one row a page. Node takes that body for whole too.
