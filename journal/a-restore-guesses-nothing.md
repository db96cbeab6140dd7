# A restore guesses nothing

## The problem

With [the archive](an-archive.md) built, a fork still got its keys from rehearsals and forecasts once it was released. So thirteen expected failures stood, and six more cases came from facts that nothing recorded.
The scripts are `ordinary-key-pays-again-after-a-restore` and the four `restore-charges-*`. Unless a test is named, the other options were only reasoned about.

## Seeds

In format 4 a guest has one counter of draws, and a call's key is a hash of the seed and its number. A backup holds its open calls whole, and no seed.

- **Keeping only the seeds of waiting requests**, which are recorded and not guessed, would let a tenant send a fork's calls unread. But they are right only until a result differs, and they are why new requests waited for up to two minutes.
- **Dropping format 3's streams at the checkpoint that raises the format** is simplest. But a guest that was restored a moment before has had no review, and would charge its waiting orders under new keys. So it keeps them until its first new request.
- **Deleting the making of forecasts** seemed safe, since no log needs it. But the last release restores a half-upgraded cluster's backups with no review. By reading, a copy that finds a timer due without waiting would then charge twice, and hosts of the two releases would not agree on a backup's bytes. So it stays, for format 3 only.

The old scenes are now `RestoreScenes`: 40 shapes, with each kind of key. The original dies with a call open, with its result untaken and 20 ms after that, and each order must be charged exactly once. The thirteen open ones pass.

## A repeat with an ordinary key

A fork cannot tell a repeat of its original's last orders from a new order. The 423 of the review only put the second charge off until the release.

| option | why not |
| --- | --- |
| Take the later keys from the archive | It is exact, but a file is restored where no archive has the guest. |
| Have the tenant list the keys that were used | A partner has the calls' keys, and not the clients'. |
| **Refuse unknown ordinary keys for a key's lifetime, or until the tenant accepts them** | Chosen. It costs a second command where clients send such keys. |

Only the replica knows the key, and the tenant's word comes outside the log. So the gateway marks the input, in a spare bit.

## `calls --send` after a gateway's loss

A new gateway took each held call for one that the last might have sent. Simply obeying `--send` would charge twice when a call that was sent is listed again. A mark in the log would need state in every replica.
So the controller lists the call in the spec before it tells the gateway, and a call that is not listed was never sent.

`--release` only looked for held calls, and so could come just before the next one. Asking whether the replicas were idle failed 3 of 300 seeds of `fork-reviewed`: a new gateway hears of open calls a moment after it admits the seats. The guest must now have run for a second, under that gateway and after its last result.

## `stop --backup`

It waited ten seconds and then made its backup anyway. A call that was under way, or only held, was then "unknown" after the restore.
Now the command reads the open calls from the file, and the gateway must say that each is held and unsent. Otherwise it tries again. Only such a file is marked as complete, and `--continue` refuses any other.
Demanding a backup with no open call at all is simpler, but a guest that polls a partner never has one. Calls flow freely while the guest drains, since a new gateway must ask the old one for results at once.

## Rebuilds

- **Calls left unarchived**, if the archivers had taken the guest up after its deployment and had not registered in the new etcd. Naming the set in the spec is not enough: a spec of format 3 has no place for it, and an old etcd has an old spec. So each entry says that the log is archived, at one byte, and no archiver is fed before such an entry is saved.
- **A forced rebuild to a lower epoch** got no answer from the archivers, so its calls waited for ever. They now name their epoch, and the leader goes past it. It does so only after a force, since otherwise the later epoch may be the true guest's.
- **`idempotent_since` and `--continue`** was a wrong guess. No call that may have left is sent from a file without the tenant's word, so there is nothing to carry.
- `restore --force` from one archiver of three was a continuation. It is now a fork.
