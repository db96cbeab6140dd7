# One verdict for every way back

## The problem

In 0.3.0 each way back judged itself. A file or `--until` gave a reviewed fork. A lost site's last replies, a stale copy in S3 of a guest with no origins, and `recover --force` went on in silence. A test showed the worst case: with two disks wiped and the third put back, `recover --force` served a log that was older than the archive, and a card was charged twice.

## The rule

`judge_restore` takes five facts and the hold that the source was under, and returns exact, short or fork, with a hold. It does no I/O, so its test goes through all 192 inputs.

| question | chosen | other options |
| --- | --- | --- |
| How does a short restore wait? | A hold of its own, `kPossibleLoss` | Reusing the review needs no new format. But its release begins a day of doubted keys, refuses a guest with a timer, and tells clients by 423 that a request may have been carried out. None of that is true of a guest that knows every call. In a cluster of format 5 a stop's hold stands in. |
| Do its calls wait too? | Yes | If they left, open calls would be settled sooner, and none would end as unknown after ten minutes. But a timer could charge an order whose cancellation was among the lost replies, before anybody had been asked. |
| How is it known that a guest ended at the head? | The stop records that the archivers had its fenced epoch to the end. No record means short. | An archiver's own mark of a run's end is also set when a guest changes gateways. If a lone archiver then misses the next epoch, that mark would pass a short restore as exact. |
| What does `--force` do to a replacement? | It first tries the ordinary wait for the archive. | It used to skip that. Once a large ledger with one archiver needed `--force`, skipping would have made the usual way lose replies. Trying costs up to 10 s when the archive really is behind. |

The simulator's stories of lost sites now demand every confirmed reply of a guest that serves unasked, where they had excused the last second. They also fail if a planned restore waits.

## Forced recoveries

The gateway owns the safety: a forced guest serves only from a log that reaches the head, and for that even a lone archiver must answer. The command owns the steps that follow, since a backup is made through the management API anyway. A job in the leader would survive the command, but would need a record and a second way to export a state. As it is, a command that dies leaves a guest that takes no request, and the same command finishes it.

For the fork, the guest runs under `Hold::kSalvage`: it asks and feeds no archiver, takes no request, sends no call, and cannot be released. The operator's restore of its backup replaces it in one transaction, so the state is never only in the command's memory. A fork in place would need no backup, but a running replica cannot be given a new seed.

The tests found an older bug on the way. A tenant's guest that no gateway could recover counted as having spent all its slips, from whenever it was asked. So `restore --replace --force`, which the manual advised for it, said "wait 60 s" for ever. The operator's replacement is no longer refused for that, and the successor inherits the debt.

## No setting aside

`--replace` kept a large ledger's original on its hosts, unlisted, so that it could come back. Placement, drains, `forget`, the rebuild and tokens each had to know of that third state. It caused one loss and four hangs that were still open, and three more that had been fixed. Now the original is deleted once two archivers have reread sound copies, as at a stop. What is lost is the undoing when a lone archiver fails amid the restore, so that case needs `--force`.

A leader of format 5 may have set a ledger aside when the lead changes hands. The new leader deletes that ledger once its successor has its state, and the format waits until then. If the restore ends in another way, the ledger stays as kept replicas.

## What the smaller bugs turned out to be

**Early timers were real, and the earlier fix had left a gap.** The story `timers-across-restores` failed 6 of its first 10,000 seeds, by 62 to 965 ms. In the three that were traced, a guest had taken just over 3 s to start. Its gateway makes up for a skip of up to a second itself, and leaves a longer one to the vote. The vote measured that skip a few milliseconds shorter, and so within its own tolerance. The calendar stayed a second behind until the next restore. Such a vote now has half the tolerance, and the same 10,000 seeds pass.
The story first allowed no margin, and then one tick. It found timers 0.6 to 8.7 ms early, since a start rounds the clock to a tick and anchors run ahead of it. It now allows two ticks.

**The test of a late continuation had a race.** It cut the gateway from etcd to keep the successor from starting, but the leader tells a gateway of its guests directly. With a pause of 2 s put into the test, the bank got the repeat every time, within seconds and before any calendar had moved. The test now cuts the gateway from the hosts, and asserts that nothing has been sent before it moves the calendars.
Reading for that found a real case nearby. Only a continuation had a limit on a repeat's age, so an ordinary guest repeated an open call after two days, as a test on the old code showed. The same 55 minutes now hold for every call that a gateway inherits.

**A refused `stop --backup`** released its guest in every plain case that was tried: a protected guest, a file that cannot be written, an archiver that is down and too many backups. It did not if an upgrade or a new token had cleared the hold's holder, since the command could then no longer prove that the hold was its own. Whatever clears the holder now lifts the hold.

**The fork that never started.** A host takes the controller with the highest term among its open links for the leader. When that one dies, a paused predecessor that has just woken counts again, and calls the new guest's module unused. A leader now gives that word only while etcd confirms it, and a host ignores a leader that it has seen outranked. The original seed no longer reaches the case, so a unit test stages it.

**A retention that cannot fit** is refused by the guest's own rate limit, at 64 bytes a request. Using a usual request's 650 bytes, or the sum of a tenant's guests, would refuse most deployments, which never come near their limits. So the check stops only what cannot fit at that limit, and a tenant can still fill its room.

**A mistake on the way.** The command at first sent `accept_loss` always, and a leader of 0.3.0 refuses a member that it does not know. That showed only when a test was run against the old release for another reason.

**Secrets in a backup.** Only a `--secret` reaches the program's memory. Client certificates stay in the settings, which are encrypted, so they need no password.
