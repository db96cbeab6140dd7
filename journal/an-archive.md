# An archive, so that a restore need not guess

## The problem

A backup is older than its guest's last call. A restored guest must guess whether, and under which key, it charged, and [no rule is safe](bugs/no-rule-keeps-every-timers-key.md).
In a model on one replica, 0 of 2,964 restores charged wrongly when calls waited for a copy of the log, and 972 did when that copy was 60 ms behind. [archive.md](../docs/backups.md#the-archive) says what was built.

## Choices

Unless a figure is given, the other option was reasoned about and not built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Which entries are sent | Only saved ones. Every copy is then a part of the one true log, and the longest is right. | Each entry as it is sealed, as to a seat. That saves a call its tick, but archivers would need a seat's truncation and recovery, and a sync on every tick for guests that never call. |
| When they are sent | At a call's vote, and otherwise every 250 ms, for all of a gateway's guests in one frame. | On every tick: 31 times as many syncs. `--archive all` does pay that. |
| What a call waits for | The first entry whose horizon is past the call, by the replicas' own `ApplyCursor`. | The log's end at the vote. That entry may have been sealed a moment ago, at the hosts' pace. |
| How the wait is judged | By a third `ReleaseGate`, a tick after the first. A slow archive then climbs a rung and is held there. | A slip for each late call would suspend a busy guest within a second. |
| Who checks a snapshot | The archiver hashes it, and looks for that hash among those that the gateway has logged as agreed. | Checking the checkpoint's MAC needs `log.key` on archivers, and after a forced recovery would accept a true snapshot of a lost history. |
| Who may continue a guest | Generations, granted as epochs are. Any restore may be repeated, and fences the one before. | Recording one successor. Votes can split, and a restorer that dies after its seal would block the guest for good. |
| Where the state goes | Exported, as for a backup, and fetched by hosts from the archiver. | The raw snapshot under the old seed, as a new epoch. Requests after the restore would draw the random bytes of the lost ones, and hosts would need a second way to start. |
| Files | One journal for all guests, emptied into closed files for each. | A file for each guest is a sync for each guest and tick. Shared segments alone let one idle guest pin them all, and cannot be deleted or copied by guest. |
| A site's records | Archivers watch etcd, which has an id of its own. | Without the id, an archiver that is pointed at a new etcd takes every guest for stopped. |

## What needed care

- **A wiped archiver** has confirmed entries that it no longer has. So a run of the log counts only once it reaches what was saved when its gateway connected.
- **A seal can be wiped too.** The original stops at the first archiver that tells it, and archivers seal again for each continuation that etcd lists.
- **With all three answering, the second-longest log is enough**, since a call needs two. So a damaged file on the best archiver does not stop a restore.
- **A rebuilt etcd** does not know a guest's archivers at first. The spec names the set, and calls wait for it.
- **A new gateway's log begins at a snapshot.** An archiver that was 250 ms behind would have a gap, so an entry with a snapshot is sent at once.
- **A log may end in the middle of an upgrade.** The replay runs on, with no input, until that is over. No call of that time has left.
- **A set with a member lost for good** is incomplete in a new cluster. The first version gave a continuation no archivers then, and its calls waited for ever: the simulator's `site-lost` found that in 4 of 54 seeds.
- **A call's result** first went with the next batch. A restore under load then answered "unknown" for 4 orders that had had their 200. Results are now sent at once, which leaves a few milliseconds. Holding every reply that follows a result would close that, but is `--archive all` for any busy caller.

## Measured

On four cores of a machine with a load of 90, once: 26 guests of 64 MiB that do not compress served their state 32.8 s after `tercet restore --site` began, with 21 hosts and three archivers (`benchmarks/archive/run.py site`). Through files, 26 had taken 193 s on another day. 200 guests were not run.

**The aim of 5% for a guest that makes no calls is missed.** Two guests took 6,000 requests a second for 10 s, alternately (`run.py cost`), on the same busy machine. With no archivers there were 8,826, 8,756 and 8,608 replies per CPU-second, and with three 6,620 (while profiled), 7,418 and 7,139.
The archivers took 15% of all CPU, which is 4% of a core each. Their profile is flat: copying, page faults, wake-ups and TLS handshakes. Untested suspects are fixed costs, such as the leader's health question on a new link twice a second and the watch of all of etcd's state, and entries that stay in memory until the next catalog.

## Forks

A fork's review is one flag in its spec. The gateway then refuses requests and keeps voted calls, and replicas know nothing of it but a held span. So a new gateway needs no state, and `stop --backup` is the same flag, set before a backup.
The design had a fork answer 503. But clients repeat that until the release, and then pay twice, so a keyed request gets 423.
That mends the script `ordinary-key-pays-again-after-a-restore`. `restore --until` stays in the succession, so that it fences the original and the earlier history can still be reached.

What came next is in [a-restore-guesses-nothing.md](a-restore-guesses-nothing.md), [a-cheaper-archive.md](a-cheaper-archive.md) and [the-archive-in-s3.md](the-archive-in-s3.md).
