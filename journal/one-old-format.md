# The engine runs one old format

## The problem

Release 0.3.0 ran formats 3, 4 and 5. Its code asked 71 rules about formats in 199 places, and kept a second source of random bytes, a second way to end an upgrade and a second store of modules for format 3. Every change to the engine had to be right in three formats. The tests paid too: two stand-in releases, three real builds, and two more runs of the replica's and the gateway's unit tests.

## The options

| option | cost |
| --- | --- |
| Keep all formats | The cases double with each rule, and format 6 would have made four. |
| Convert old states as they are read | A log must replay bit for bit, so a converter of logs is the old engine again. |
| Run two formats, and refuse what is older with the step that migrates it | An operator of 0.2.0 goes through 0.3.0. Old archives need that release's program. |

We chose the last. Backups need no engine of their own format, and open directly as before.

## What stays, and why

- **Encodings.** A state of format 5 has empty places for format 3's streams, and may have a count of polls that its last upgrade of format 3 left. Both are under the state's hash. `format3_seeds.h` has the layouts and no behaviour.
- **Rules about entries.** A log's first entry is of format 1, and a log can have entries from before its snapshot, whose MACs and checksums must still be checked.
- **Rules about settings.** A cluster of format 5 runs guests whose `clock_format` is 2 to 4. The unit tests start such a guest from a state that has been raised before its first step.
- **Old callers.** A key table can hold keys of formats 2 and 3 for their whole lifetime.

## Where raising one constant would have gone wrong

`kOldestFormat` had four meanings, and only one of them was "the oldest that runs".

| it also meant | with 5 in its place |
| --- | --- |
| The format of a backup that names none | A file of format 2 would have passed for one of `tercet stop --backup`, and skipped its review. |
| What a module needs if it imports nothing new | A program built with an old SDK would have passed for one that checks its open calls as it saves. |
| "Deployed after format 2", in `CheckedKey::print_of` | Gateways would have logged another input for guests of formats 3 and 4 than those of 0.3.0 do. |
| The format of an etcd with no record of one | 0.3.0 reads a missing record as 3, so after going back it would have told the new nodes that the cluster is too old for them. |

The first two are now `kOldestLabel`, and the third names its format. For the fourth, a leader writes the record if it is missing. A cluster of format 3 may have no such record, but it has its modules in etcd, so a controller refuses an etcd that has any.

A state can be of format 5 and still need format 3's code: its upgrade was ordered in that format, or it was restored in that format and has had no request since. `Engine::check_runs` refuses both. A host asks it before it changes anything, of encrypted replicas too, which the check used to skip. It reads the whole core only of a state of the oldest format, since no later one can have such remains.

## Settings are not raised at a checkpoint

Raising each guest's `clock_format` unasked would let a later release delete the rules about settings. We did not do it, for these reasons.

- The settings are also in etcd and at the gateway, which goes by them for bodies, siblings and files. A raise in the engine alone would leave those behind, and a learner would be given the old ones.
- A guest of format 3 needs more memory in format 4, and placement must find that room first.
- It changes what a running program's calls cost and return. The promise is that a guest keeps its limits until it is upgraded.

An upgrade that changes only a setting already does all of this, with the controller's checks, and keeps the program's memory. A release that wants to drop those rules should refuse older settings and name that step.
