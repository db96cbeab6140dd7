# Large modules: a loader of our own, and standbys

## The problem

A Go service with the usual libraries is 16 MB, and was refused: wabt's tree of a module took over 200 bytes for each instruction, so code was limited to 4,000,000 of them.
And a host that took over a seat first fetched and translated the module, while the guest's inputs waited. The pause was to stay under 500 ms.

Figures are for Go modules of 17 and 18 MB, on a machine whose 32 processors had a load of 20 to 70. [The last section](#details) has later ones.

## Loading

| option | why not, or why |
| --- | --- |
| Raise the limit | About 3 GB for each 16 million instructions, on every host that loads such a module. Not tried. |
| Translate a function at its first call | Loading would be quick. But a guest could make its replicas do long work that its clock does not count, and safe points would have to be numbered anew, which old backups would not survive. Not built. |
| wabt's streaming reader and type checker | Each instruction still needs a callback of ours, which is as much code as checking it. Not built. |
| **Our own reader and validator for functions, and wabt for the rest** | Chosen. 370 to 480 ms, and no more memory than the 80 MiB of the result and one function. |

A validator is what keeps the interpreter safe, so ours is checked against wabt's: 1.8 million mutated modules, of which 555,000 were valid. We accepted none that wabt refuses. wabt accepts two things
that the specification and we refuse: a `call_indirect` through a table of `externref`, and a typed `select` in dead code whose result is then misused. Its table of opcodes also gives `f32.abs` and its relatives two operands, which we believed at first.

## Deploying

A deployment took 2.1 to 2.6 s, and a tenant's, which is answered on a ladder of times, 2.9 to 3.4 s. Of a run of 2.0 s, 0.5 went into the JSON of the upload, 0.55 into the check, 0.4 into writing to etcd and reading from it, and 0.45 into the hosts' translation.
Compressing the upload took the first to 0.25 s. Modules were compressed in etcd from the start, where the cost is mostly etcd's own JSON. We left the ladder alone, since its times are part of the bound on the leak.

## Failing over

| option | why not, or why |
| --- | --- |
| Let the newcomer propose as soon as it has the log, before it can run | Proposing needs no module. But outputs would then leave by the slower of two hosts, and one neighbour could time them. The design forbids that. |
| Only load quickly | 0.6 s with the fetch, and four times that at 64 MiB. |
| Every host keeps every module | 2,000 guests of 80 MiB each. |
| **The hosts that would take over keep it** | Chosen. The choice is the failover's own, made early, so nothing new can break the placement rule. |

With standbys alone, the longest pause in 8 kills was still 773 ms, at 500 requests a second. In another run most were 100 to 300 ms. We put the rest down to replay: a snapshot came only at a checkpoint, every 2 to 4 s, and a Go request costs a hundred times what one in C does.
Now 200 million instructions bring a snapshot forward, though never nearer than 0.5 s to the last, nor so near that snapshots would write over 16 MiB a second. The longest pause in 15 kills was then 402 ms.
A guest that keeps its core busy, or changes much of its memory, still has more to repeat.

These standbys kept only the module. They have since given way to [a fourth replica](a-fourth-replica.md).

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### Figures from before modules were kept on hosts

The guest is the Go ledger with the usual libraries linked in: 17.1 MB, and 75 MiB once it is translated. Build it with `make language-guests`. The machines were AMD EPYCs with 32 processors.

| | figure | command |
| --- | --- | --- |
| Translating it | 0.4 to 0.65 s | `program_benchmark FILE --listen` |
| 20 deployments by the operator, each of a new module, while other work kept the machine fully busy | 2.0 to 2.8 s | `benchmarks/cluster/run large-deploy` |
| 20 by a tenant, whose answer comes only at certain times | 2.8 to 3.0 s, and none over 3 | the same |
| A payments guest that shares a host with the operator's, meanwhile | p99 23.6 ms, longest stall 64 ms | the same |
| 20 kills of one of its hosts, at 500 requests a second, on a quiet machine | longest pause 333 ms | `benchmarks/cluster/run large-kill` |
| The longest that a client went without a reply in those | 515 ms | the same |

A tenant has little to spare: in an earlier run, beside another benchmark, the slowest of its deployments took 3.04 s. The pause grows with the guest's load, since the new replica has more to repeat.
