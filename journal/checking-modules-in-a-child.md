# A module is tried in a child process before any node parses it

## The problem

A tenant could kill a controller with 48 bytes, and the next leader with the same request. There were two known modules.

- One used `v128.load32_zero`. We had turned SIMD off in wabt and trusted that, but its reader does not count that instruction as SIMD.
  It passed validation and met the translator's check that every instruction is known.
- The other left a `loop` open in a global's initial value. wabt reads a constant expression as if it were code, and accepts one that simply
  stops. Its tree builder, with that block still open, then failed an assertion.

Our fuzzer had found neither. It mutated bytes, which nearly always breaks a section's size, and its seeds were made with SIMD turned off.

## What we chose

Mending the two bugs says nothing about the third, so the controller no longer parses modules. It runs `/proc/self/exe check-module`, which
loads the module, starts a replica, runs 100,000 instructions, takes a snapshot and restores it: once, each thing that a host will do.

| option | why not, or why |
| --- | --- |
| Only mend the screening | The widened fuzzer found a third crash within seconds: `v128.load8x8_s` and its five relatives, at another check. |
| `fork` without `exec` | The child would hold the controller's keys and tokens, and whatever locks its other threads held. Not built. |
| Start the program by its path | After an upgrade that is another version, or nothing. Not built. |
| Send hosts the translated code | Then no node would run wabt at all. But the code holds the addresses of handlers, and would need a format and a validator of its own. Not built. |
| A fresh process for each module | Chosen. Deploying the payments guest took 42 ms at the median, against 19 and 25 ms before (40 deployments, twice each, on a busy machine). |

## The limits

| module, each near 4,000,000 instructions | peak memory |
| --- | --- |
| valid: branches from 4,999 blocks deep; a chain of loads | 871 MiB; 893 MiB |
| invalid: `drop` with nothing to drop | 838 MiB |
| invalid: `memory.copy` with no operands | 1,469 MiB |
| invalid: `table.copy` with no operands | refused at the limit of 1,536 MiB |

We had believed that 850 MB was the worst. wabt keeps a message for every error, and longer messages cost more. None of these took more
than about 3 s of CPU time, so the limit is 10 s.

The deepest nesting overflowed a stack of 128 KiB and fitted in 256 KiB. The child gets 1 MiB. That is slack only if a host's threads have more,
and their size used to follow `ulimit -s`: under `ulimit -s 128`, that module killed the first node to load it. Every node now gives its threads 8 MiB.

The limit on memory counts from what the process already has, because a sanitizer reserves terabytes at the start. In such a build it
therefore misses most of the heap.

## Taking turns

Four checks run at once, and one at most for a tenant. Before, each tenant had two of the controller's four bulk threads. Here hostile tenants
send the `table.copy` module without pause, two at a time each, while another deploys the payments guest eight times. The machine was overloaded.

| hostile tenants | before: median, and the controller's peak memory | after |
| --- | --- | --- |
| 1 | 0.04 s, 4.9 GiB | 0.06 s, 0.19 GiB |
| 3 | 10.6 s, 9.5 GiB | 0.08 s, 0.44 GiB |
| 6 | not finished when we stopped it | 2.9 s, 0.74 GiB |

The children's memory is not in those figures. With more hostile tenants than places, the others wait for their turn.

## Fuzzing

The mutator now edits at the edges of instructions, repairs sizes, and can give an instruction operands of the right types. Linked with the old
parser and started with no corpus, it crashed in all of eight runs, after 7 to 33,509 inputs. In 140,000 inputs it had found all three crashes.
With the mended parser, 3.5 million inputs found nothing. Five minutes against a real cluster tried 45,122 modules, of which 7,973 were
admitted, and neither a node nor a child crashed. An hour of each then found nothing either: 9.8 million inputs to the parser, and 531,461 modules against a cluster, of which 91,533 were admitted.

Our first test for the second bug closed its `loop`, and the old parser refused that properly. We saw it only by running the module against the old program.

## What remains

A host still parses what the child survived. A bug that corrupts memory without crashing the child could crash a host, and so could a bug
of the interpreter that shows only after the first 100,000 instructions. A host also needs the memory that the child needed, for each module that it is loading.
