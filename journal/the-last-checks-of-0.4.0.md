# The last checks of 0.4.0

**No run lost or doubled an input, charged a card twice, or gave a wrong answer. On the final code, two of the three long runs pass, and one fails three rules of time.**

## On the final code

The three long runs ran once each after the last fix, side by side on ten or eleven cores each, with nothing else on the machine. The hypervisor took about 10% of its time.

| `tests/promises/run.py --long --timed` | requests | result |
| --- | --- | --- |
| Seed 324892901 | 2,446,663 | **Passed**, and caught 171 of 171 forgeries. The longest pause was 1.45 s, and the largest shift 0.69 ms. |
| Seed 679780130 | 3,009,241 | **Failed** three rules, and caught 171 of 171 forgeries. The longest pause was 1.50 s. |
| `--commerce`, seed 542023193 | 273,680 | **Passed**, and caught 22 of 22 forgeries. |

The failed run broke `quiet-hardly-waits` in one flood, where a quiet guest's p90 was 0.69 s. It broke `comes-down` once, when a guest stayed on rung 2 for 7.7 s, and `unshifted` once, by 1.16 ms where 1 is allowed. The first is a known issue. The other two were not traced.

Of the simulator's 100,000 fresh seeds from 8680800000 on, **99,959 pass and 41 fail**. All 41 have the message of [the wait for silent bystanders](breaking-the-release.md#what-broke).

## Before the last fixes

A model that wrote none of Tercet's code made the checks in the rest of this page, on 77292d70.

The machine was never idle. Three long runs and some short ones shared eight cores, which were 1% idle and had 9% of their time stolen by the hypervisor, and at times 41%. The load average was 120 to 460 on 32 cores.
So these runs test the answers well, and the times badly.

## The long runs

Each is `tests/promises/run.py --long --timed`.

| run | requests | result |
| --- | --- | --- |
| Seed 324892901 | 134,775 | Stopped in its seventh episode, `old_etcd:with-repair`. That broke `recovers` and `answered`. |
| Seed 679780130 | 104,416 | Stopped in its third, `old_etcd:quiet`, in the same way. |
| `--commerce`, seed 542023193 | 355,680 | **Passed**, with all 135 episodes and 22 of 22 forgeries caught. |
| Seed 324892901, with that episode corrected | 1,493,383 | Ran to its end. Broke `three-machines`, `rotation-fails-nothing`, `comes-down`, `quiet-hardly-waits`, `others-deploy`, `short-pause`, `unshifted` and `release-unshifted`. |
| Seed 679780130, likewise | 1,524,559 | Ran to its end. Broke the same rules but for `three-machines` and `others-deploy`. It caught 167 of 167 forgeries. |
| 15 of those episodes again, on five cores of their own | 423,570 | Broke `comes-down`, `quiet-hardly-waits`, `unshifted` and `release-unshifted`. The longest pause was 1.30 s. 19% of the CPU was stolen. |

One of our own experiments took a core from the long runs four times, for 1.8 s each.

### Faults of the check

A second model read each correction. No limit, load or seed changed.

| rule | cause | correction |
| --- | --- | --- |
| `recovers`, in `old_etcd` | A guest whose seats change under an old etcd needs `tercet recover --force`, as guarantee 9 says. The episode looked for that by comparing three seats at two instants. It missed fourth seats, which are now common, and a seat that returned to the same host. | It also reads the controllers' logs. |
| `three-machines` | After a rebuild without one disk, a guest had three of its four seats. The status shows the fourth as the standby, and the rule did not count it. | It counts that seat when another is vacant. A new forgery leaves two of four. |
| `rotation-fails-nothing` | It took any silence of under 0.29 s for a broken connection. But a client's timeout of 0.3 s includes the time to connect. The ten findings that were printed, of 82, were all such short silences. | The record says whether the client gave up. Three rotations then passed. |
| `comes-down`, in `restore_unfinished` | That episode's guest computes for 9 s. The manual lets its outputs wait meanwhile, and the rule did not. The guest came down within a second of its replies. | The rule allows the wait until the computing ends. A new forgery keeps it longer. |
| None | In one run an old etcd lost the guest that is started and stopped all the time. A lost guest now keeps its name, so that run had no churn after its first minute. | The check discards that guest, as the refusal advises. |

### Faults of the product

| rule | what happened |
| --- | --- |
| `quiet-hardly-waits` | A gateway has 5% of a core, and is flooded. Over a tenth of a quiet guest's tries then got no answer within their patience, or took 0.8 to 1 s, where 0.3 s are allowed. It failed in all six floods. This is a known issue. |
| `comes-down` | The leak meter's wait outlasts a fault. After two slow disks, a busy guest owed 92 bits and waited 2 s for the rest of the run. Another guest owed 77 bits, and waited 512 ms for over two minutes. These are known issues too. |
| `others-deploy` | One deployment by a tenant got 507, because the room that was left was kept for replacements. The 15 hosts then had 11 or 12 guests, six of them with fourth replicas. It happened once, and we did not find out whether the refusal was right. |

We expected an idle machine to cure neither of the first two. On the final code, one run of two had both.

### Probably the machine

`short-pause` broke seven times, by pauses of 2.2 to 4.5 s. In each, the cores were at most 2% idle, and 21 to 41% of their time was stolen. None came again when those six episodes ran on cores of their own.

`unshifted` and `release-unshifted` allow 1 ms. To see what the machine alone does, we ran their episode 24 times, and in eight of those slowed no host at all. Each episode gives two figures. 8% of the CPU was stolen.

| shift | with no host slowed | with one slowed or paused |
| --- | --- | --- |
| Of delivery: over 1 ms | 4 of 16 | 4 of 32 |
| Of delivery: the largest | 1.29 ms | 1.56 ms |
| Of release: over 1 ms | 5 of 16 | 20 of 32 |
| Of release: the largest | 2.83 ms | 3.24 ms |

So noise alone breaks both rules here. But releases shifted more often beside a slow host. That is expected if the other two hosts miss deadlines, where guarantee 4 promises only its bound. We did not show that this is the cause.
Three larger shifts in the long runs were not traced. One of 102 ms came 1.4 s after the guest had changed gateways. One of 15 ms, and one with too few replies to compare, came at load averages over 400.

## Two races in the short runs

CI runs the check without `--timed`. Two ways were known in which that could fail on correct code.

- **Seats changed just before the controllers were paused.** An episode that counts seats now pauses the controllers first. It begins again if their logs show a decision since half a second before its status.
- **The machine stalled a gateway, which was then replaced.** The check now reads the kernel's counts of waiting and stolen time. The rules about calls treat a gateway as paused only if it was denied a CPU for 0.35 s and the guest then left it. Two forgeries each lack one of those conditions. The second reader called this weaker by decision, and narrow.

We starved a gateway seven times, and each run passed. But one such record also passed with the counts removed, so we have not seen either race fail without its fix.
Afterwards `promises` and `promises.roll` passed twice each, `promises.commerce` once, and ten episodes of the long run once.

## Stored calls, feeds, shards and the ways back

The check's shops make plain calls, and have no feed and no shards. Those three features had only their authors' tests. So we made a throw-away variant of `--commerce`.
Its shops make stored calls, answer by `Tercet-Await`, and have `--restart-on-crash`. Each has a feed, into a receiver that was written from the manual and refuses one batch in fifty after saving it. One shop is a service of two shards, which clients call by its one name.
New episodes crash a shop after a reply, rebuild etcd, and put back old disks: etcd's, all hosts', or both with one archiver's. They then run whatever command the status names.

All the rules of `--commerce` apply. In addition every order must be booked exactly once, and be in its own shard. A feed's commits must have no holes, a restore must lack none that was seen, and the receiver's copy must end equal to the store.

| run | episodes | orders | result |
| --- | --- | --- | --- |
| 1 | 5 | 6,507 | Eleven findings of holes in a feed. They were our mistake: we expected commits to be numbered on from the batch that begins a copy. No other rule broke. |
| 2 | 4 | 70,305 | Broke only `recovers`. Each `tercet recover --force` took 10 to 17 s, and we ran six in turn within the check's 90 s. |
| 3, 4 | 15, 12 | | Not judged. Our partners' process fell behind and ran out of descriptors. |
| 5 | 14 | 51,624 | Broke only `recovers`. One guest kept two seats in one zone and none in the third, and the status said so. That zone has three hosts, and each would have been a second host shared with another guest. |
| 6 | 10 | 5,003 | Passed. |

The four runs that were judged covered restores from the archive and from a final backup, a destroyed zone and site, a rebuild, and disks that were put back.
They did not cover forks, `--until` or the copy in S3. `restore_unfinished` and `restore` check forks from a file, with plain calls only. The other two have only their authors' tests and the scripts below.
Our new rules for feeds have no forgeries.

## The scripts that reproduce old bugs

All 314 ran. 272 of them had passed [on 0.3.0](the-last-checks.md).

| of those 272 | scripts |
| --- | --- |
| Passed unchanged, at the first try | 231 |
| Passed once adapted to this release | 32 |
| Failed on saturated cores, and passed unchanged later | 3 |
| Could not set their scene | 6 |

The three are `failing-calls-stall-the-gateway`, which failed twice, `large-bodies-delay-a-neighbour` and `zone-loss-sets-off-an-avalanche`.

Most adaptations were the changelog's upgrade steps: `--archivers 1`, `--accept-loss`, `--plain`, no folder for controllers, a null signing key, a lower rate limit beside a long retention, forgetting a lost archiver, and releasing a guest that came from S3.
Others follow a new key in etcd, a 202 that has a body, and a deployment that is now refused. The rolls began from 0.3.0, and restart its archiver too. One roll of ten machines needed more than its script's 100 s, and was given 300.
Several scripts needed two or three tries until their adaptation was complete. No verdict was edited.

| script that could not set its scene | why | the test that keeps the scene |
| --- | --- | --- |
| `end-of-overlap-splits-the-replicas` | Programs no longer overlap. | `EndOfOverlap.*`, for format 5 |
| `restore-amid-overlap-books-no-charge` | Likewise. | `AmidOverlap.*`, for format 5 |
| `removed-overlap-stays-and-charges-twice` | Likewise, and the template has changed. | `test_its_upgrades_do_not_overlap_since_a_lock_would_not_hold`, `test_an_upgrade_is_refused_while_the_old_program_awaits_its_partner` |
| `stop-after-a-rebuild-skips-the-archive` | A rebuild now needs most archivers. | `Stops` in `test_unknown_archivers.py` |
| `until-takes-a-stale-archivers-end` | It empties one archiver while another is down, and the empty one now waits for both peers. | `test_the_end_of_a_stale_log_does_not_stand_for_a_later_time` |
| `status-deposes-the-leader` | **Not known.** Twice it ended after seven minutes with no message, presumably because too few of its 10,000 deployments succeeded on saturated cores. | `Tenancy.ATenantsStatusDescribesNothingButItsOwnGuests`, though not at that size |

Of the 15 scripts that are new since then, 12 pass. `overload-waits-for-handshakes`, `short-stall-jams-every-gateway` and `zone-pauses-longer-than-a-host` fail.

Of the 27 that had not passed on 0.3.0, six now exit 0. Five of those play a broken host with the frames of format 5, so their passes may mean nothing.
The other 21 still fail, time out or cannot set their scene. One is `passed-on-flood-refuses-its-neighbour`, whose bug counts as fixed. In two runs the neighbour had 158 and 124 requests refused of about 4,800, where the script allows 1%. Its control could not set its scene on this machine.

## What the work on recovery had to show

| aim | where it is measured | what is missing |
| --- | --- | --- |
| The design's three tests pass | `test_rollbacks.py`, with no marks | |
| 10,000 seeds of disks that go back | `going-back`, [seeds 0 to 9,999](archivers-have-the-last-word.md#every-kind-of-disk-under-load) | That was before the later work on the archive. CI runs 100. |
| No known issue loses data, answers wrongly or revives a credential | The known issues | **Not met.** Withdrawn credentials can come back if etcd and most archivers' disks are lost together. A failed `restore --until` can also give the latest state. |
| Each kind of disk is put back or wiped under load, with no double charge | [27 cases, twice each](archivers-have-the-last-word.md#every-kind-of-disk-under-load), four cases in `test_rollbacks.py`, and our runs above | The 27 cases were run once, by their author, and on earlier code. |
| A failover within 2 s, with the leader and an archiver lost too | 447 to 748 ms in 60 seeds of the simulator, and `WithOthers` in `test_gateway_faults.py` | That test allows 2.5 s. The cost to a reply was [too noisy to show](archivers-have-the-last-word.md#what-it-costs). |
| Less code | Lines of `src/archiver`, `src/gateway/archive` and `src/controller/recovery` | **Missed**: 9,711 became 10,984, which includes later work on speed. |
| `status-says-serving-during-a-review` | It exits 0, and so does its control. | |

## What the work on bookings had to show

| aim | where it is measured | what is missing |
| --- | --- | --- |
| A generative test | [`drawn-programs`](drawn-programs.md) | Its page records only the 100 seeds that CI runs. |
| `MixedFeatures` reaches a waiting commit, a stored call and an awaiting request | `mixed_features_test.cpp` | |
| The tests that the new rules took away are replaced, and read by another | [Their verdicts](tests-changed-for-recovery-and-rest.md) | Some are weaker. We did not check that each limit has a test of its outcome. |
| Each template books every charge once through every fault, beside a bank of 4 s | `test_each_payment_is_charged_at_most_once_and_booked_once_through_every_fault`, in four languages | It runs at 15 payments a second. |
| An upgrade adds under a second | [0.06 to 0.16 s](a-call-that-is-committed.md#results), in two runs for each language | Only C was measured at a higher rate. |
| Nine scripts and their controls exit 0 | All 18 did, unchanged and at the first try. | |
| No known issue loses data or answers wrongly | The known issues say so, and no run here disagrees. | |
