# One store for four languages

## The problem

The tutorial said of a guest that "its variables are its database". That is true of the loss of a host, and false of the guest's own bugs.
A Go service that was written that way panicked once in a timer. No request was to blame, so it was held. Its backups restored held, since they had the same halted process.
The only way on was `upgrade --force`, which starts from the files of the last upgrade: 1,301 payments became 571.

Going back to a savepoint cannot mend that, since replies have left since. The state has to be somewhere that a crash leaves whole, and that has to be the way that we teach.

## The options

Only the last was built. The others were rejected on paper, so they have no measurements.

| option | why not |
| --- | --- |
| SQLite, which runs already | It needs a C compiler in the Go and Rust projects, and Go cannot link C for WASI. Its ledger is also [at the edge](../docs/languages.md#what-each-costs) of 5,000 requests a second. |
| A file for each key | A file takes 4 KiB, so the default quota holds 32,768 keys, and two files cannot change together. |
| A log of commits and a map in memory, in each SDK | Three implementations, if JavaScript borrows C's. Every restart and upgrade reads the whole log in the interpreter, and an upgrade has 10 s. The state is held twice, and Go's and QuickJS's collectors visit it. |
| A tree in a file, in each SDK | No loading, but three trees and three journals: guest code can stop at any instruction, by a trap or by `--force`. |
| **A tree in a file, in the host** | It adds about 620 lines to `src`, and the host parses a file that a tenant can write. |

What decided it is that a guest cannot stop inside a call to the host. So a commit that is one call is atomic with no journal, no checksum and no recovery.
And because the tree is in an ordinary file, snapshots, undoing, upgrades, backups and quotas needed no change at all. No library was taken, since LMDB and its kind trust their file, and do their own I/O, whose cost would have to be the same on three hosts.

The host keeps nothing between calls. An open transaction is a list of writes in the guest's memory, which each read is shown. Had the host kept it, it would have been one more thing to save, restore, validate and bound.
Had each SDK looked through its own list, there would have been four versions of "seek past the keys that I have deleted". The price is that reads cost more as a transaction grows: 219,000 instructions at the limit of 1,000 writes.

It replaces the hook that saves at an upgrade in every template and example. The hook stays for programs that have it, and for the payments guest.

## Numbers

One thread's CPU time, on a machine of 32 cores with a load of 36 to 46. The default clock allows 1.2 ns for an instruction, so the guest pays more than the host spends in every row.

| call | instructions charged | µs, first version | µs |
| --- | --- | --- | --- |
| Read one of 1,000 keys | 4,193 | 0.60 | 0.32 |
| Read one of 1,000,000 | 5,049 | 2.22 | 1.33 |
| Change one of 1,000,000 | 9,663 | 2.85 | 1.73 |
| Add a key, up to 1,000,000 | 14,211 | 4.88 | 1.66 |
| Read, after 1,000 writes | 218,966 | 180 | 138 |
| Commit 1,000 scattered writes | 9,336,618 | 6,764 | 3,320 |
| Commit 1,000 keys of two bytes, which fill a page with most cells | 16,539,351 | 12,710 | 4,820 |

The first version made each page by appending to strings. Some of the difference is the machine's load, since reads gained too. The last two rows are why a transaction has at most 1,000 writes: a call cannot be interrupted.

The ledgers pay for it. These are instructions for each of 3,000 transfers of 500 bytes, by `tercet run --profile`. A transfer is three reads and one commit of three keys, for which the host charges about 35,000.

| ledger | in variables | in the store |
| --- | --- | --- |
| Rust | 42,127 | 89,612 |
| Go | 318,798 | 393,007 |
| Hono | 313,442 | 451,132 |

Hono took 469,915 with `split(" ").map(Number)` and a spread, which is why the ledgers' values are numbers with commas, for `JSON.parse`. The rest of its loss is QuickJS making keys, closures and objects.

## What was nearly wrong

- JavaScript's `fetch` starts its call a microtask later. A check at the call would have found no open transaction, even for one that had thrown. So `fetch` itself checks, and throws where it would otherwise reject.
- Go has no identity for a goroutine, and another may well make a call while a transaction is parked in the garbage collector. So only if one is open does a call search its own stack for it.

- The limits on a commit counted writes and pages, but its time goes by cells. A review crafted a file whose nodes each had a thousand empty cells. One commit on it kept a thread from other guests for 35 ms, where a slice is 0.5 ms.
  Now a cell counts as at least 32 bytes, and a fuller node is damaged. The same attack takes 13 ms, at a load of 25. An honest commit of 1,000 of the smallest keys, which was charged 16 million instructions, now costs no more than one of ordinary keys, at 7 million.

## Not done

A commit is one step. To keep to a slice it would have to be carried out in pieces, with its changed pages in the replica's state meanwhile.

Nodes are split evenly and never merged, so keys that come in order leave pages half full, and a store from which most keys are deleted here and there stays large.

## SQLite through a loss of power

Killing processes leaves the page cache, so the ledger of `tests/sqlite` was also run on four virtual machines whose loss of power drops unsynced writes.
While 16 clients paid, it was upgraded and crashed in both ways, and then all four machines lost their power together, three times. Its backup was restored on a fresh cluster, which lost its power as soon as `tercet restore` had returned.
`PRAGMA integrity_check` passed after the upgrade and the crashes, after the three losses, and after the restore. Each of the 30,998 payments was there exactly once.

## Details

The host does the store's work, and charges it to [the guest's clock](../docs/guest-interface.md#time).

| | instructions, with 1,000 keys | with 1,000,000 |
| --- | --- | --- |
| A read | 4,200 | 5,500 |
| A commit that gives one key a value of the same length | 8,800 | 10,100 |
| A commit that adds one key | 10,000 | 11,300 |

A read costs about 220 more for each write that its transaction has made. A commit cannot be interrupted, so the largest ones keep other guests off a host's thread for 3 to 5 ms, or for 13 ms if the store's file was crafted for that.
