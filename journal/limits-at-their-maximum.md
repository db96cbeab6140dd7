# Limits at their maximum

A check from outside found that a backup of 140 MiB could not be restored, though 600 were allowed. A module of 33 MiB had no backup, and a rebuild refused the seventh module of 20 MiB.
No test had gone near any of those limits. [The list](../tests/limits/README.md) now says where each limit is tested.

All figures are single runs, with every node on one machine of 32 processors whose load was 25 to 65.

## One rule too many

Two rules guarded etcd: a tenant's fair share, and 128 MiB for its modules that have no guest. But every module has no guest between being written and being used.
So a restored state shut out its own module, and a rebuild, which writes all modules before any guest, shut out itself.

| option | why not, or why |
| --- | --- |
| Keep modules and states on hosts' disks, and only their hashes in etcd | It is the real cure, and would lift the limit on a state as well. It changes who keeps a module safe, so it is a design of its own. Not built. |
| Tell modules that are awaited from those that are left behind | The state would still be left behind once it is restored, and block its tenant for 20 s. Not built. |
| **Delete the second rule** | Chosen. The share already counts unused and deleted modules, so etcd is as safe as it was. |

A share depends on who came first, so a rebuild in another order could be refused what had fitted. It is now held only to the total.
The 33 MiB were a second constant for the size of a module, which had not followed the first. The state's limit is now 700 MiB, which with a module is nearly all of a share.

With 23 modules of 64 MiB the rebuild then succeeded, but a guest still did not answer a minute later. Every host had restarted, and was fetching from etcd the very modules that it had just given it. A host now reads its own copy first.

The waits were too short as well. A restore of 588 MiB takes 73 to 88 s, nearly all of it through etcd, and one of 5 GiB that compressed well was given up after the 30 s that a deployment has.

## Copies

A guest of 588 MiB that does not compress:

| most memory, in MiB | before | after |
| --- | --- | --- |
| The host that makes the backup | 2,221 | 1,217 |
| The controller | 1,768 | 610 |
| A host that restores it | 1,271 to 1,585 | 1,209 to 1,221 |

Strings that grew by doubling were most of it. They now reserve their address space at once. The host also held a second replica and the whole export together.
We thought of writing the export to its disk, where it would compete with the log's syncs, and of streaming it, which needs a thread that waits for the controller. Instead the export frees the replica's pages as it goes.
The trial for a crash needs those pages, so the snapshot is now read twice.

## The lost seats

The restore was said to have cost two neighbours a seat. We asked each node for `/health` every 10 ms, to see its loop stop.

| longest wait, in ms | before | after |
| --- | --- | --- |
| A host, as it frees the restored state of 588 MiB | 127 to 132 | 20 to 47 |
| The controller, as the upload's buffer doubles | 434 | 77 at worst, at another step |
| A host, at `tercet stop` of a guest of 588 MiB | 112 to 172 | |
| The same for 2,000 MiB | 732 to 818 | 7 to 18 |

Our guess had been the disk, or the allocator's one lock. The worst was not the restore, but the `stop` before it: a host freed the replica on its loop. With 2,000 MiB that cost exactly two neighbours a seat, and now costs none.
With 588 MiB no run of ours lost one. Large things are now freed on another thread, and 2 MiB at a time, since one long `munmap` also stops every thread that maps memory.
