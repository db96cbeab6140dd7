# Files in pages

`/data` has to be hashed and saved by what changed, rolled back by a failed upgrade, and read from a backup that a tenant may have forged.

| option | why not |
| --- | --- |
| Contents in pages, and the tree in the snapshot's core | The core is encoded whole at every checkpoint, so a guest with 30,000 files would pay for all of them every few seconds. A rollback would have two things to undo. |
| A classical layout in pages, with trees of blocks and free lists | Every pointer in a forged backup is a loop or a double use to check for, and a library's B-tree cannot be used. |
| **Flat tables in pages, and an index in the heap that is built again** | Chosen, as for the key table. |

Only the last was built. A block's slot says whose it is, and a name's slot says which folder it is in. Nothing else is stored: no count of links, no free list, no parent.
So there is little that can contradict itself, and building the index is the whole check. A rollback puts pages back and builds it again.

The danger of an index outside the state is that a replica which has rebuilt it behaves differently from one that has not. So a new slot is always the lowest free one, and no cost depends on the index's shape.
The fuzzer runs every call on two file systems, one of them mounted anew each time, and compares results, costs and pages.

A hole counts against the quota. That wastes quota on sparse files, but it makes `fallocate` true, and bounds the index.

WASI's rights were left out, but for reading and writing. Later versions of WASI dropped them, and a guest has nobody to give a weaker descriptor to.
