# What a replica takes, and what a tenant may take of etcd

## A replica's memory

Placement counted a guest's `--memory-mib`, and the documents said to leave room for the key table. But the tenant fills that table, so a guest
that counted for 2 MiB could take 300.

The first formula was the guest's memory twice (a checkpoint copies what changed), the key table once, its index, the translated module and 32 MiB of buffers.
We then filled real replicas with the test guest `puppet`, and read each host's peak resident size, less the 14 MiB of an idle host. The machine was busy with other work.

| `--memory-mib` | `--key-limit` | replies | at rest | peak | first formula | now counted |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 1,000 | 200 of 1 MB | 24 | 42 | 53 | 69 |
| 2 | 300,000 | 700 of 1 MB | 305 | 499 | 348 | 641 |
| 128 | 300,000 | 14,000 of 30 kB | 432 | 506 | 600 | 893 |
| 128 | 300,000 | 700 of 1 MB | 432 | 664 | 600 | 893 |

The guess that a key table changes little between checkpoints was wrong. Checkpoints come sooner for much *input*, and large replies need none: at about 55 MB/s
of them, a checkpoint copied some 200 MiB. So the key table now counts twice as well. Bringing a checkpoint forward for output too would let that go down again.

The translated module is measured by the process that checks it at deployment, since a module's size says little about it.
None of these runs filled the index, whose bound is asserted where it is allocated.

## Modules in etcd

Modules without a guest could take 128 MiB in all. One tenant who deployed and stopped eight of 16 MiB so blocked everybody for 20 s, and one who kept 1 GiB of them blocked everybody for good.

| option | why not |
| --- | --- |
| The same limits for each tenant | Enough tenants then fill etcd together. |
| An equal part for each tenant | Most tenants are idle, and with a hundred none could deploy a 24 MiB module. |
| **No tenant may hold more than it leaves free** | Chosen. It is Choudhury and Hahne's rule for a switch's buffers. |

The pool now also counts what was deleted in the last minute, since etcd holds that until it compacts. Churn and hoarding are then one quantity.
Deployments that wait to start had one shared limit too, and follow the same rule. Several greedy tenants together can still leave too little for a *large* module: each takes half of what the others left.
