# A stranger reads 0.4.0

The reader was a model that had not seen the project. It read no source, test or journal entry until it had run the steps below and written its summary. It then edited the manual, with the source at hand.

## What was run

Everything ran on eight cores of a very busy machine, with the clusters on tmpfs. The compilers and etcd were already installed, so no step that installs a package of Debian's was tested.

| step | result |
| --- | --- |
| `make`, "A first payment", `status`, `page`, `bench --audit`, `down` and `make demo` | All worked as written. The page answered 200, and was not opened in a browser. |
| `tercet leak`, twice | Each run took nine minutes. The first shared its cores with the reader's builds, and failed because the control `paper shifts (a)` was missed. The second, on a new cluster and without those builds, passed. Neither missed an aim of the default defence, and both left one open. |
| The tutorial from a clone, in C and Go | Both worked, on another port. |
| `make package`, and the tutorial from the unpacked package, in C, JavaScript and Rust | All worked. The package took an existing build of 0.3.0, and was not installed. |
| `tercet run` and `tercet up` on a port that was taken | Each error said to use `--port`. The README and the tutorial did not. |

`make test`, the recipes, the simulator and a cluster of several machines were not run. Nor were the pages under Results and Internals read, or the reference of commands, formats and the API.

## What Tercet promises and what leaks, in the reader's words

> Tercet runs my WebAssembly service three times, on three hosts. Its clock counts instructions, requests reach it at a time that two of the three hosts must agree on, and replies leave on a timetable. So a neighbour that slows one host changes nothing that my service or its clients can measure.
>
> Once I have a reply, my request is on two disks and runs exactly once. If I get no reply, I repeat it with the same key. One bad host cannot get a wrong answer out. A dead host pauses my service for up to 2 s, or longer if a whole zone goes or no host is spare. Gateways and controllers are simply trusted. A lost site can lose its last replies, up to 10 s of them, unless I have every reply wait for the archive. If my own program crashes, only what it stored is safe.
>
> Timing still leaks. When a second host happens to be late, the neighbour's host decides whether a reply misses its time. Tercet counts those misses, and slows my replies, by up to 2 s, to keep the leak under 121 bits plus 47 an hour. That is still a key within the first hour or so. Nothing limits what leaks through crashing a host, timing deployments, slowing two hosts or sharing a gateway, and those pass a key in minutes or less. So it stops casual spying, but not two programs determined to talk.

## What confused the reader

| where | what | what was done |
| --- | --- | --- |
| README | "The times that they propose" did not say who proposes what. Gateway, controller, archiver, etcd, zone and stored call were used before any definition. | Each is explained where it first appears. |
| README | "Nothing bounds crashes of that host", "Only hosts are outvoted", "A call whose gateway dies ends as unknown" and "a quarter of a second's" each took two readings. A "call" seemed to be a client's request, and a "crash" a host's. | The limits are rewritten, with the same figures. |
| README, timing.md | Nothing beside `tercet leak` said that it takes nine minutes. Its report has `paper`, `second-copy`, `KS` and "leaks", and its failure says to see timing.md, which explained none of them. | timing.md has a section on reading the report. |
| Tutorial | It did not say where the package comes from, that it needs `etcd-server`, that the output shown is an excerpt, or that `tercet stop` deletes the guest. `mips` was not defined. | It says so now. |
| `tercet status` | No page explained `MISSED TICKS`, `LEFT` or `RUNG`, or why a guest with no slips has 63 of 64 left. | operations.md has a table. |
| `tercet usage` | It showed 0 instructions for an answer, which looked like a bug. | guest-interface.md says that the first reply shows none. |
| median.md | The grace is "about 2 s", but `--grace` defaults to 25 ms. "Logged" was not defined, and 3328 came from nowhere. | All three are explained. |
| one-request.md | "Site", "log" and "offer" were unclear, and so was how 12 ms becomes 22. | They are explained. |
| schedule.md | There are two debts, of slips and of bits. A guest pays off 45 bits an hour, but the bound says 47. "202s", the table of waits and "wait as long again" took two readings. | The debts are told apart, and the table has an example. |
| timing.md | "Key" also means an idempotency key and a key of the store. "Seeds", "late on its slowest host", "best signal" and "one control failed" were unclear. `make` does not build the simulator that the page runs. | Each is explained. |
| guarantees.md | "Deploying a guest again earns an attacker nothing" and "prompt again within 10 s" are contradicted a few lines later. "Proposes 25 ms in advance" and `--timing paper` were unclear. | The promises stand, with a pointer to their misses. The other two are explained. |
| quotas.md | "As many shares as the most guests that it has run at once" | It has an example. |
| idempotency.md | "No key counts as new again" | It is reworded. |
| shards.md, feed.md, partners.md | "Its move to 0.4.0" read as a step that every cluster needs. | It is limited to clusters from an earlier release. |

These were left as they are:

- "What the meter charges" in schedule.md, which the reader could not follow well enough to check the bound. The page does say that it can be skipped.
- Why the meter counts a lone request twice, in timing.md.
- The last row of "When too many copies are destroyed" in guarantees.md, and the sentence after it.
- "Held", which is said of a delayed reply, a fork's calls, a halted guest and an aim that is met.

## Faults outside the manual

These were reported, and not changed by the reader. The description, the help, the lists of processes and `.gitignore` have since been corrected.

- The package's description says that an output leaves when its second copy arrives, which is not the default. It also says that a neighbour cannot time a guest.
- The help of `--grace` leaves out the 2 s that the schedule adds.
- `tercet leak` leaves `leak-report` in the checkout, and git does not ignore it. When both go to one file, its line about the plots lands in the middle of a verdict.
- `tercet run` says twice to choose another port. The demo prints "1 guests", and leaves the archivers out of its list of processes. So does the line `CPU-seconds` of `tercet bench`.
