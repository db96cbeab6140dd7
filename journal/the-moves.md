# The moves

**Problem.** Ten libraries had over 40 files, and three had 69 to 88. The lab's 11,000 lines were in the program that every host runs.

Each library was cut along its own include graph, so no cut needed a new interface, with two exceptions:

- `Module::load` tied the interpreter to its translator in a circle. It is now the free function `load_module`.
- The HTTP client named the HTTP/2 pool, which only the lab uses. It now takes a `ClientProtocol`.

The plan had `platform/net` in five parts. It became seven, since the loop needs addresses (`os`), and faults need streams (`streams`). `guest/replica` has no `backup` part: the export needs the engine, and the engine its core.

| | before | after |
| --- | --- | --- |
| The largest library of `src`, in files | 88 | 40 |
| The simulator's fingerprint over 150 seeds | 4c877693515ed6c5 | the same |
| Golden files changed | | none |
| Circles of includes between folders | none | none |

Twelve of the planned renames were made. `Evidence`, `Plain`, `print` and the 90 methods that begin with `note_`, `hear_` or `notice_` were left.

`tercet bench` runs `tercet-lab` from beside its own file. Looking on the PATH would mix two builds without a word.
