# Tests that were changed for keys, the feed and load

A model that wrote none of the product's changes gave the verdicts, from reading the differences since d83a20f0. New tests, and changes that only follow a new signature, are left out.
[The changes before these](tests-changed-for-speed-and-load.md) had other readers.

## Weaker without cause

| test | what is no longer checked |
| --- | --- |
| The simulator's stories of keys sent by timing | Their rig now always has bystanders on a shared disk, which is not the default. No such story runs without bystanders, though [22 passed so by hand](breaking-keys-feed-and-load.md#what-held). |

## Weaker by decision

| test | decision |
| --- | --- |
| `promises`: `keeps-serving` and `saves-on-two`, in `stranded` | [They wait 20 s, and not 3](tests-that-failed-on-correct-code.md#the-check-of-promises). With `--timed`, a 202 after 3 s still fails. This and the next two rows are the reader's own, and had another reader. |
| `promises`: the rules that compare statuses, `documented-answer`, `never-from-two`, `never-on-one` | They leave out statuses that are over 1.5 s old, a 404 that guarantee 10 allows, and guests whose count of seats is not known. |
| `promises`: the forgeries | One that a real fault excuses is [tried in up to seven other parts of the run](tests-that-failed-on-correct-code.md#the-check-of-promises), and must be caught in one. |
| `promises`: `median`, `bits-lengthen-the-deadline` | Each demanded more than the manual promises, and now allows one more case. The first has a new forgery for it. |
| `ArchiveBatches.WaitForTheirPeriodUnlessTheyHave512KiB` | Entries were to leave early at 1 MiB, and after the reading that became 128 KiB. The successor is as strict about that size, and also counts requests to hurry. |
| `Backups.an_upload_may_be_as_large_as_the_quota_allows_and_no_larger` | The upload that must be refused has 4,000 MiB, and not 2,300. A default guest's backup can now hold 1.6 GB of keys, so every tenant may upload that much more. |
| `deadline_policy_test.cpp`, `SlowDisks.a_running_guest_takes_up_the_deadline...`, `Proposal.GraceIsTwiceALongDeadline...` | The cluster no longer measures its deadline. `TimingKeeper`'s tests and `the_status_says_that_the_deadline_is_too_short` have what replaced that. |
| `TwoHostsAreSlow.they_move_a_scheduled_guests_...`, two of `OneHostsBits.OncePaidOff...`, an open bug of `AMinuteAfterSlowDisks`, `LeakMeter.ChargesForTheSizes...`, four of `Promises.*` on a schedule, `two_slow_hosts` in `promises`, and the control of `noisy-neighbour` | A schedule's grace is now always 2 s, so they demand that no median moves, or use `--release at-once`. Only `TwoHostsBeyondTheLongGraceMoveTheMedian` and a transcript still move a scheduled guest's median, and **no test does on real processes**. |
| `noisy-machines` | Its cluster now has three bystanders, which hide the stalls of the gateway's network. Its demands are the same, so **its scene is easier**. `noisy-machines-with-no-bystanders` has the old scene, with a deadline of 25 ms. |
| `ops.test_page` | The page shows a seat's lag, and not its proposals. The two healthy seats may show 400 ms, where they had to show 0 under a grace of 400 ms. That is the same slack. |
| `EventLoopTest.ALongSyncAndLongGuestsComeToRunAtTheSameTime` | Its jobs take 1.5 ms, and not 0.5, since a turn of under 2.5 ms now keeps to one thread. No test demands that. |

Two tests of `DearGuest` were given lighter workloads for a rule that refused a surge behind long work. The rule was withdrawn, and they are as they were.

## As strict, or stricter

| test | change |
| --- | --- |
| `Standbys`: the large guest with no snapshot yet | It now fails over to a standby, which the reader found weaker. So its old scene is back beside it, with 56 MiB in place of 64. |
| `ColdKeys.EveryKeyIsKnown...` | It names format 5, and pins the hashes that 0.3.0 computed. `KeyRoom.*` have format 6. |
| `ColdKeys.ABackupKeepsThem...` | It shrinks the memory for keys, so that pages are still written. |
| The trials of determinism and of mixed features | Half of them now put keys on disk. |
| The simulator's drawn programs and archive stories | They also draw feeds, shards, and the size from which a batch is written once. |
| Two of the simulator's attacks | They use every rung, and allow for the longer deadline of a deep debt. That makes them sharper. |
| `LeakBound.IsUnder170BitsInTheFirstHour`, `common-stalls` | The first allowed 240. The second now bounds the slips too. |
| `ScheduleTest.*`, `Ladder.*`, `GatewayFailuresWithNoOffers.*` | They get their slips from skips of the clock, or wait out the longer grace. One counts two slips where it counted four. |
| `deadline-is-fixed`, in `promises` | No deadline may change, where a change had to be a slip. The roll leaves that rule out, since a leader of 0.3.0 still measures its own. |
| `tests/golden` | Fields were added. Those of format 5 are unchanged. |

## Rows of earlier pages that had no second reader

| test | verdict |
| --- | --- |
| `Listening.AnUpgradeWaitsForAJobThatLooksAtItsSockets` | Two cases are as strict. The third is weaker by decision: it ran in format 3, and now demands a refusal, and that the old program keeps its count. |
| `Overlap.*` | As strict. They only name format 5. |
| `Outbox.AnAttemptThatWasOpenAtABackupIsMadeAgainUnderItsKey` | As strict. But nothing had a restore that raises the guest's settings, which `AnAttemptKeepsItsKeyThoughARestoreRaisesItsGuestsSettings` now has. |
| `SlowDisks.a_running_guest_takes_up_the_deadline...` | As strict: only the setting of its scene changed. |

## What those pages called weaker without cause

| test | now |
| --- | --- |
| The three of the keys of format 3 | `KeysOfFormat3.*` demand the same of a backup that the code of 0.3.0 wrote. |
| `misspellings`, for `salvage` | `forced_recoveries` demands its entry in the history. |
| `an_old_etcd_undoes_a_stop_only_by_force` | It must end in 404, and every answer before that must be one of Tercet's problems. |
| `restore_steps.Records.leave_record` | Its scene is right, and stays. The bug that the old scene showed [has been traced](breaking-keys-feed-and-load.md#what-broke), and `ArchiveBatches.LeaveThoughTheirGuestWasTheGatewaysLast` shows it every time. |
| `archive_refills.EmptyDisks` | Left: the wait only sets the scene, and the restore that follows still needs the stopped guest. |

**These are still weaker:** the overlap of a Go program on real processes, `disks-go-back`, `AnOldCopy.*` and the unit tests that went with them, the fixed seeds of `promises`, format 2 in `cluster.migration`, the lone large request of format 3, and `AMinuteAfterSlowDisks`.

## Changed after the reading

These had no second reader then. [A later page](tests-changed-for-the-release.md) has their verdicts, and says what became of the seven cases above.

| test | change |
| --- | --- |
| `ArchiveBatches.WaitForTheirPeriodUnlessTheyAreLarge` | It has the 512 KiB of its first form again, and also demands that 64 KiB wait. |
| `SlowArchive.*` | Their model of a disk saved up its idle time, which smaller batches exposed. It no longer does, and the limits are unchanged. |
| `Access.a_tenant_sees_its_own_guests...` | The list of fields has `feed` and `shard`. |
| The simulator's stories of keys sent by timing | Half of their seeds now have no bystanders, which answers the first table. Two decoders allow for the longer deadline of a deep debt. |

## New words in the guarantees and promises

| where | change | takes back? |
| --- | --- | --- |
| Guarantee 5 | Where a cluster has a lone archiver, a gateway that is lost together with the leader waits for it. | **Yes.** It is the price of giving no stale answer then. |
| Guarantee 4, P14 | One host tells 121 bits and 47 an hour, where it told 147 and 84. Two hosts move a median only if they are 2 s slow. `--shared-disk` has no bound. | No: that option is new, and off. |
| Guarantees 3 and 7, P12 | A stall that bystanders share puts a deadline off, unmetered. If all fall silent, replies wait once, for 0.6 s. | **Yes**, a little, in a cluster that has two controllers on machines of their own. |
| schedule.md | The deadline no longer follows the machines. | **Yes.** An operator whose machines are slow must now set it, and the status says so. |
| archive.md | While most archivers are down, requests are served "for 10 s or 64 MiB", and no longer just for 10 s. | **Yes**, for a guest that logs over 6 MiB a second. It is refused before its archivers would need a snapshot. |
| P38 | The default room is 100 million keys. | No. But [placement](../docs/placement.md#what-a-replica-counts-for) counts that disk only once it is in use, and then [all at once](breaking-keys-feed-and-load.md#what-broke). |
