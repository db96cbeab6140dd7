# Going back: savepoints for crashes and upgrades

**The problem.** At 1633007 one trap halted a guest for good, and the only way to change its code was `stop`, which deleted its ledger. Both cures need the same thing: to take a guest
back to an earlier state, on all three replicas alike, and also on one that was built from a snapshot a moment ago and so never had that state.

## Where the earlier state comes from

| option | why not, or what it costs |
| --- | --- |
| Restore the last snapshot and replay the log | Up to 400 million instructions and a read of the disk for each bad request, which no fixed pause covers. And a snapshot can fall between a request and its crash. Whether the guest survives would then depend on the checkpoints, which follow the hosts' pace. |
| Copy each page at its first write in each request | No replay is needed. But a payment writes about five pages, so each would pay five copies and five slow stores, against 2.5 µs for the whole payment. Not built. |
| A savepoint outside the replicated state, turned into a canonical one at each checkpoint | Snapshots stay as small as they were. It needs a replay in the middle of a checkpoint, and a second path that few runs take. Not built. |
| **A savepoint and a journal inside the replicated state** | Chosen. The copies are pages like any others, so hashing, snapshots and transfers needed no change. |

Only the process goes back, not the engine round it. The guest has emitted nothing since it took the request, so keys, open requests and calls are already right. The journal holds just what reached the
process: each event, the result of each reply or call, and the clock after each.

What it costs, by `replica_benchmark` with and without savepoints, both running at once on a busy machine:

| a payment, in µs of CPU | without | with |
| --- | --- | --- |
| warm, 10 to a batch | 2.56 | 2.65 |
| cold, 40 to a batch | 4.3 | 4.9 |
| cold, wide bodies, small batches | 10.5 | 12.1 |
| cold, alone | 40.1 | 41.2 |

Much of that was the encoding of the cache model for each savepoint, a byte at a time. Lists of numbers are now encoded in one piece.

The pause was first 5 ms for every guest. Under `tercet run` a crash took 0.5 ms of CPU with no files, 2.1 ms with a file of 120 MiB, and 22 ms with 30,000 files, nearly all of it in mounting
them twice. So the pause now grows with the quota and the number of files, both of which the guest knows already.

A hostile guest can also make its process large to save. With 2 MB of stack a crash took 5.3 ms of CPU in a pause of 5, and with a changed table of 130,000 entries too, 7.4 ms.
Each byte beyond 32 KiB is now charged, at each savepoint and at each crash. Those two guests' crashes then come 21 ms apart.

## An upgrade is the same mechanism

Saving, clearing the memory and starting all run under one savepoint. Two memories side by side would spare the copy of the old one. But the files need undoing anyway, and the same memory keeps its page ids:
a ledger that comes back to the same addresses changes no page of the next snapshot.

The order is a field of an entry, and not an input. A guest that loops for ever takes no input, and `--force` is for just that guest.

Undoing takes no virtual time, and is charged afterwards. Otherwise a snapshot could hold half a file system, which cannot be mounted.
Kept pages are charged only where the guest has stopped by itself. Charging after each slice would have put the host's slicing on the guest's clock.

At first the old program saved under its old limits. A ledger that had outgrown `--data-mib` could then never be upgraded, not even to raise that, except by `--force`, which loses it.
The old program now saves with the larger of each limit, which placement was counting anyway.

A guest must ask to be told. Programs that were built with the old SDKs take any event that is not a request for a call's result, or the other way round. For the same reason Rust's `Event` has no new variant.

## What failed

The first run of 20 upgrades of 64 MiB among kills collapsed, with 70,000 requests unanswered, on a machine with a load of 67. The cause was not isolated. Without kills each upgrade paused for 0.4 s, and
each host's folder had 162 MiB. Three things made a replacement dear, and all three were changed at once:

- A snapshot could fall inside an upgrade, and hold the old memory, the file and the new memory. Now those that go by volume wait, and one follows each upgrade at once.
- The deleted file's blocks stayed in every later snapshot. They are now discarded when an upgrade stands.
- Pages that had become zeros were stored and sent like any others.

After that a host's folder had 97 MiB, and the same run had a longest stall of 1.1 s, at a load of 36.

The first 16,000 seeds found two faults. Clearing skipped pages of zeros, so a flipped bit in one cost the guest exactly 6 µs: two replicas with different flipped bits agreed on a wrong clock, and outvoted the third.
Every page now costs the same. And a caller was told that its guest had been stopped while the stop was still on its way into etcd, which then took the order and lost the stop.

Of nine bugs planted for the simulator, it missed one: a restored replica that took its settings from etcd. Its guest read the environment only when it started. Now it does so for most kinds of request.

## Details

The manual had these until release 0.2.0, and now gives only what a user needs.

### How a request is taken back

A replica keeps a *savepoint*: the process's registers and stack, and a copy of each page as it was before it was next written. It also keeps a journal of all that has
reached the process since. After a crash it puts the pages back, and runs the process again through the journal, with its outputs going nowhere.
Should it not run as it did before, the files are put forward again, and the crash is one that cannot be undone.

A new savepoint is set before a request once the last is 4 ms of the guest's work old, or its journal has 64 KiB. So a replay repeats at most 3,328,000 instructions, and
the pause does not depend on how many it was. It is 6 ms, plus 16 µs for each of the first 1,024 MiB of `--data-mib`, 0.5 µs for each MiB of a larger one, and 1 µs for each file, whose index is built again.
The guest also pays 8 instructions for each table element in its module, and 4 for each byte of its call stack, globals and changed tables beyond 32 KiB. That covers the host's work,
so a stream of crashing requests gets at most 200 answers a second by default, and takes less of a core than a busy guest. It does not cover a request that writes tens of megabytes before it crashes.
A guest that keeps doing so may be slowed.

### How an upgrade is agreed

```mermaid
sequenceDiagram
    participant C as Controller
    participant G as Gateway
    participant S as Each seat
    Note over C: Tries the module in a child process, and checks the hosts' room
    C->>S: The order, through etcd
    C->>G: The order, through etcd
    Note over S: Fetches and translates the module
    S->>G: Progress: prepared
    G->>S: Append: an entry with the order
    Note over S: From that entry's anchor: finish, save, start
    S->>G: The outcome, as an output
    Note over G: Votes on it, and releases it on the schedule
    G->>C: Report: the outcome
    Note over C: Records the new settings, or drops the order
```

- **The log decides.** The order stays in etcd until a gateway reports its outcome. A new gateway logs it again if it does not find it in the log, and a replica obeys each order's number once.
  Replicas repeat the last outcome for each new gateway, and gateways for each new leader. The command names its request, so it can repeat it when a leader is lost. etcd remembers the last 16 that took over, in case other upgrades come in between.
- **Hosts see to it that etcd forgets no order.** A host serves only under settings that tell of every upgrade that it has heard of. An old copy of etcd therefore gets the order back.
  A callers' token that came with it stands, unless the guest's token has been changed otherwise. If it is not in force at the end, the command fails and says so.
- **The pause does not include loading.** The gateway logs the order half a second after it hears of it, if two seats have loaded the module, and most archivers have it, in half of that. Otherwise it does so after 1, 2, 3, 5, 9, 13, ... seconds. The guest can see which, so the third seat has no say in it.
- **A state names its own module and settings.** A snapshot from before, during or after an upgrade is restored with whichever modules it needs, whatever etcd says by then.
  Hosts keep a module that has been retired until every replica has a snapshot from after that upgrade. A seat whose disk then comes back old cannot load its state: it is replaced, or after 3 s is given another seat's snapshot.
- **Placement** counts the larger of the old and the new limits while the order stands. An upgrade is refused if one of the guest's hosts has no room for them.
  Afterwards it counts only the new ones, so hosts free the old module, and at once forget the replies that a lower `--key-limit` has no room for.
- **An upgrade is a slip**, since which of those times it is follows how soon the hosts loaded the module. The guest keeps its rung and its debt. With no slips left, it is refused a second upgrade within 20 s.
- **A held guest that is revived begins a new epoch**, because to a gateway a halt is final.

An upgrade costs the guest 7 µs for each 4 KiB of its memory, and 6 µs for each other page that the two programs write, since all those are kept for undoing. That is beside the two programs' own work.

### Upgrades and crashes under load

Each row is one payments guest at 5,000 requests/s, with default settings. The client checks every reply against its own model of the ledger, and the total at the end.
A *stall* is a time in which the guest owed a reply and gave none. The figures are of commit 9f02c04a or earlier. They are of three runs, made side by side on one machine of 32 cores with a load of 15 to 23.

| `benchmarks/cluster/run` | what happens | replies in a run | wrong, lost or doubled | longest stall in each run |
| --- | --- | --- | --- | --- |
| `upgrades` | A ledger of 1 MiB is upgraded 20 times. | 101,000 | none | 33, 32 and 32 ms |
| `upgrades-kill` | One of 64 MiB is upgraded 20 times. Each time one of its hosts or its gateway is killed. | 320,000 | none | 1.41, 1.47 and 1.68 s |
| `crashes` | One request in 10,000 crashes it, and gets 500. | 167,000 | none | 64, 102 and 64 ms |

The second row is within the 2 s that a failure may take, but not by much. The pause grows with the state, since a lost seat's replacement must fetch all of it.
