# Tests that changed under stalls

Models that wrote none of these changes read each against the test that it replaced. Their verdicts are reasoned, and were not shown by putting the bugs back. Where a verdict found a test weaker, [the end of this page](#what-followed) says what was done.

## Backups, restores and the runner

| test | change | verdict |
| --- | --- | --- |
| `test_moves`: a refused stop ends the hold of one that was killed; `test_forks`: a guest that was stopped into a backup continues with no review; `test_verdicts`: no other command ends that wait | The stop fails by a limit on file size, and no longer by a bad path. | As strict, and it also checks the error's text. The old tests were right then, but a bad path is now refused before the hold, so they would have tested nothing. |
| `test_moves`: a file is not continued after the archive was | It releases the restore from the archive, and adds a second move. | As strict about the file, and it checks more. The old test expected no review, which was the bug. `test_used_files` now demands the review. |
| `test_shards`: a missing shard's requests get 503 | It adds a change of token while a shard is missing. | Stricter. Nothing was removed. |
| `golden/etcd_records.json` | It has the new member `end_number`. | As strict. The record is of format 6 only. |
| The story `rival-commands` | If the archive wins a move's race, the fork is reviewed and released. | As strict about ledgers and charges. A fork after any other scene is a violation, and only the released fork may call unasked. The old story expected a continuation, which was the bug. |
| `runner/test_phases` | The test of idle priority beside clusters is gone. Four tests of crowding and stolen CPU are new. | As strict. The old test was right, for a behaviour that was removed. Its other half, that quiet tests wait for all others, is kept. |
| `test_stored_calls`: the race between a plain call and its timer | It orders again until the timer has won. | The old test was wrong: a stall stops the guest's clock, so the result may win. The new one is looser in one way, since the timer need win only once in 60 s. No promise says that it always wins. Every order must still have one of the two outcomes and exactly one charge. Accepted. |
| `test_old_etcd` (two tests) and `test_witnesses` (three places) | A refused or reset connection is tried again. | As strict. The first reply must still be the 503 or 404, and a node that has died still fails the test. The old tests were wrong, since the gateway restarts at a moment of its own. |
| `test_old_etcd`: `deploy_newer` | It waits for the snapshots of all three hosts. | As strict. The old set-up awaited one host, and relied on three. |
| `test_standbys`: a large guest outlasts a killed and a paused host | The standby may be a seat, or still be the ready fourth. | The old test was wrong, since a standby that looks slow may stay the fourth. The new one is looser in that it no longer shows which replica is listed as a seat. It still demands that the standby survives and votes, and a pause under 2 s where a copy takes 4 s, which is the promise. Accepted. |
| `harness`, `inventories`, `shops` | A failure prints the cluster's state, and a reused pid counts as no process. | Stricter: a reused pid can no longer hide a crash. Cleaning up still runs if the printing fails. |
| `tools/run-tests` (read, not changed) | Each test has its own CTest. | No way was found for a failure to pass in CI. A test that fails, times out or cannot start gives exit 1, and so does a missing or unreadable result. `report-skips --only` fails any skip that is not listed. Outside CI, a run of `sqlite` that both fails and skips a case counts as skipped, as before. It cannot deadlock, since a test always starts when none runs. There is no limit on the whole run: a hung test costs up to 1,500 s, and `test262` or `wpt`, which run alone, up to 3,600 s each. |

## Gateways, loads and the promises

| test | change | verdict |
| --- | --- | --- |
| `test_call_results.py`, requests sealed with a large result | It has one gateway in place of two. A new test moves the guest twice amid the same load. | As strict, with the new test. The old one was wrong only in forbidding the 504 that follows a gateway's failure. The new one demands every reply and counts the bank's orders. It has two gateways, so a long stall of one can still fail it with a rightful 504. |
| `stage.h` of the gateway's unit tests | The gateway's machine can be named, and requests can be passed on. | Unchanged for existing tests, which leave both at their defaults. |
| `SiblingCallsTest.ARefusalIsTheResultOnlyIfNoOtherSendingCanHaveArrived` | A repeat's 402 is believed only once it comes back as a replay. | Stricter. The old one believed an unmarked failure, which was the bug. |
| `KeysAfterRedirects.LetNoOtherRequestThrough` | The POST after a 303 now has a body. A new case lets one with no body through, once. | As strict for the rule that the manual now has. The old case demanded a 422 for what `curl -X POST -L` sends. |
| `KeysAfterRedirects.CarryARequestOutOnceAtItsNewPlace`, `FrontTest.ALocationThatMeansTheGuestGetsThePrefixThatItsClientUsed` | More cases. | Stricter. |
| `ManyCalls.AreListedForANewGatewayInLinearTime` | It counts looks at open calls, and no longer compares two CPU times. | The old one was wrong, since stolen time could fail it. The new one is exact for a pass over the calls for each result, but narrower: a look that itself searched a list would take quadratic time and still count once. Counting comparisons would close that. |
| `ManyCalls.AreNotHashedForEachHeldSpan` | It counts hashed bytes, and demands none. | The old one was wrong in the same way. The new one is stricter for the bug that it was written for, and proves that its counter works. It is blind to other work, such as encoding the calls without hashing them. |
| `tests/tenant/payments.py` | A payment's time is noted before its reply. | As strict. The old order was a race in the test. |
| `test_former_seats.py`, `test_rollbacks.py`, `test_witnesses.py` | The controller is paused for the two kills, and the scene waits until the third host has deleted its replica. | As strict. No assertion changed, and the old scenes could leave a witness that they meant to exclude. |
| `test_http.py`, a spinner on each host | The timed guest releases at once. | As strict for the hosts' sharing of CPU, and a smaller baseline makes the bound tighter. The old one was wrong, since any stall raised the rung between its two medians. It no longer shows that a spinner causes no slips in a scheduled guest. |
| `test_seat_down.py`, both tests of a stranded gateway | The scene also ends if the guest serves with no forced recovery. | **Weaker.** The old one was wrong to demand force where none is needed, and the checks that follow are the same. But in such a run neither test meets the forced recovery that it is about, and nothing says how often that happens. Keeping the third seat down until the disks are lost would set the scene every time. |
| `tests/promises`, start of the clients | Faults begin only once all clients run. | As strict. The old one could strike and judge before any request. A client that does not start fails the run. |
| `tests/promises`, `bits-lengthen-the-deadline` | Rung 0 is allowed only from an overload, or a resumption at 54 bits or fewer, until the next charge. | Stricter than the old rule, which allowed it after any pause. Two forgeries cover both limits. |
| `tests/promises`, `rung-needs-slips` | A guest with long computations may climb while it owes bits. | The old rule contradicted the manual. The excuse is narrow, and forgeries cover a guest with no debt and one with no long work. It lasts for the whole run, and not only while the guest computes. |
| `tests/promises`, a failed run's last lines | It prints the causes. | As strict. Every broken rule, missed forgery and exception still exits 1. |
| `tests/promises`, paused seats and the flipped log | They wait until all threads have stopped, and kill a fourth seat too. | As strict. The old scenes judged seats that could still run. |
| `tests/promises`, no control plane | Replies are awaited for 20 s more. | Stricter in that the reply must come before the control plane returns. The bound on the pause remains under `--timed`. |
| `tests/promises`, an episode's time limit | A roll does not count against it, and running out always fails the run. | Stricter. The old one could end early and pass. |
| `tests/promises`, a deployment that meets a change of leader | It looks at the status, and repeats the command if there is no guest. | As strict. The manual allows that outcome, and any other failure is still an error. |
| `tests/promises`, waiting for high rungs to go | It does not wait for a rung that a debt holds. | As strict. Such a rung is still recorded as not let go. |
| `tests/promises`, the ladder | The gateway is lost only once the slip is logged, and the climb has three tries. | **Slightly weaker.** The old one was wrong to lose the gateway amid a slip. But a climb that fails outright is now tried again too, so two failures to climb pass unseen. Only a rung that was reached and then left needs another try. |
| `lab/load`, `--slow-try-timeout` | Tries may wait longer after ten seconds with no timely first answer. | As strict. It is off by default, and shorter pauses are repeated as often as before. Its two tests are new. |
| The cluster tests' load | It has a deeper pipeline, and asks for tries of 3 s on a lasting high rung. | The old load was wrong on the top rung, where the manual tells clients to wait 3 s. Every reply is checked as before. **One check is lost:** a guest that a bug leaves on the top rung no longer fails these tests, and no test of that was added. `test_leak_meter.py` shows a descent from rung 3 or higher, and `comes-down` fails only a timed run. |

## Guests and controllers

| test | change | verdict |
| --- | --- | --- |
| `test_dice.Dice.test_go` | Its guest also draws from `/dev/urandom`. | Stricter: the three old numbers are still compared, with a fourth. The old test was right. |
| The tests of `tests/sqlite` | Their guest uses SQLite's default locks, and opens a second connection. Two cases are new. | As strict: no assertion changed. The old guest followed advice that was wrong. No test now runs SQLite with `unix-none`, as programs for 0.3.0 do. |
| `MixedControllers.AnOlderThatBeatsOneThatHasJustStartedLosesTheLeadAtOnce` | It became `AnOlderLosesTheLeadAtOnceToANewerThatStarts`, beside six new cases. | Stricter. The old test was wrong, since it required the older controller to win. The bound of 200 ms for taking the lead back is kept. |
| `RollsWithCalls.test_an_older_controller_never_follows_a_newer_while_another_is_up` | It is back, and runs in the quiet phase. | Its assertions are as strict, but it meets less noise. It was not wrong: a controller of 0.3.0 still wins after a stall of 0.35 s, and the journal says so. |
| `long_work_test.cpp`, `zones_test.cpp` | Cases were added. | No existing case changed. |
| The simulator's server, `tally/sockets.c` | It reads `LISTEN_FD` and `EVENTS_FD`, where it had 4 and 5 built in. | As strict. The old guest was wrong: the manual of 0.3.0 names only the variables, and no numbers. |
| `test_greedy_tenants.Fetching`, and the other user of the guest `fetcher` | Only results now lead to the many calls, where requests did too. | **The workload is easier, and the old one was not wrong.** It met a real bug, in which a request waits without end behind another's call. That bug has since been fixed. The bounds on memory, on the allowance and on untaken results are unchanged. |
| `Fetching.test_a_guest_wakes_from_its_nap_though_its_hosts_take_seconds_for_each_checkpoint` | The same guest now takes one result before its nap. | **Slightly weaker.** It still shows that the guest wakes. But the one result that it awaits now comes before the nap, so it no longer shows that a result comes after it. `await_results(2)` would restore that. |
| `tests/promises`, ending a node | It waits up to 90 s for the exit, where it waited 30 s. | As strict: neither wait was a check. The old one was wrong, since a gateway may stay for 65 s after SIGTERM. Nothing checks those 65 s here. |
| `tests/promises`, the episode `ladder` | It awaits two replies before it kills the gateway. It climbs again, at most twice, only if the guest reached its rung and left it. | A climb that fails still fails the episode at once, and the checks after the kill are unchanged. It is narrower in that it no longer kills a gateway amid a slip, which has its own test as an open bug. A guest that left its rung too early once or twice would go unnoticed here. |
| `ShopTest.await_archived` | It also waits until the archive's lag is shorter than the time that it has waited. | Stricter as a wait, and no assertion changed. The old one was wrong, since the status excuses a lag of 2 s. |
| `TwoDisksAreLostMeanwhile.test_the_archive_has_all_that_was_saved_though_the_gateway_changed` | It also accepts a guest that serves again with no forced recovery. | As strict about the promise: each saved input must still be replayed. The old test was wrong to require force, which nothing promises. A run that needs no force does not test the forced recovery from the archive. |
| `TwoDisksAreLostMeanwhile.test_a_recovery_that_is_forced_under_a_stranded_gateway_needs_no_restart` | It shares that scene. | Unchanged: with no archivers, the forced recovery must still succeed. |

## Instruments, templates and the harness

| test | change | verdict |
| --- | --- | --- |
| `Bench` in `payment_stream_test.cpp` | The load's 140 ms count from the stream's first timer. | As strict. The old one was wrong, since a stall before that timer shortened the load. |
| `test_instruments.py`, a paused host | Each pause lasts 1 s, where it lasted 50 to 100 ms. The limits are the same. | As strict for the claim that three copies hide a paused host, since the signal to hide is larger. **Narrower** for the instrument: this test no longer shows that it can read short pauses. The old one was wrong on a machine whose own stalls are as long. It takes 110 s in place of 30. |
| `test_host_faults.py`, two slow hosts | The disks stay slow until over 50 medians are late. | **A little weaker.** The old one was wrong to take 300 replies for over 50 batches. But it bounded the share of late medians, and the new one passes if 50 come within a minute. A bound on late medians for each batch would restore that. |
| `test_leak_meter.py`, slips count from the deployment | It repeats the stall until over 3 bits are owed. | As strict for its subject, which is that a move keeps the counts. **Weaker** for the charge itself: a meter that charged only some stalls, or too little for each, would now pass. The old one was wrong when the third host was as late. |
| `test_leak_meter.py`, the ladder lets go | A reply's bound is from the least rung at that moment. | As strict. A guest that stays above what its bits demand still fails. The old one went by a rung that a later stall could outdate. |
| `test_greedy_tenants.py`, waking from a nap | It waits for two results. | Stricter. The old one could pass before the nap had begun. |
| `test_data_at_rest.py`, the card's number | No part of it repeats. | Stricter. Compression could hide the old one, both from the searches that must find it and from those that must not. |
| `test_data_at_rest.py`, restored states | The first host is cut from the leader only once it votes. | As strict, and no assertion changed. The old scene could leave the guest with one usable seat, so the restore was right to wait. |
| `tests/tenant/templates.py`, tries and the last questions | A try lasts 5 s, and outcomes are asked for 64 at once. | As strict. The test promises nothing about speed, and a try of 2 s could not outlast the top rung. |
| The same, which outcomes may be unknown | The bank must have answered after the last saved call arrived. | Stricter in that it covers every unknown outcome. **Weaker** in that it has no bound in seconds: a gateway that had saved no result for long before its death would pass. The old bound was wrong for a bank that is late. |
| `insist` in the cluster tests' harness | After 10 s, each try lasts at least 5 s. | As strict for what is answered. **Looser** for every test that uses it: a guest whose replies all take 2 to 5 s now passes, and used to fail after a minute. The manual allows such replies on the top rung, so the old one was wrong. No test should rest on it for a bound in time. |
| `KeysAfterRedirects`, a client that keeps its method | It is replaced by a test that demands 422, and one of two moves is added. | As strict for the manual's present rule. The old one demanded what let a payment be made twice. |
| `Outbox.DatesAnAttemptToASiblingIfAnUnansweredOneMayHaveArrived` | The third result is unknown, where it was "not sent". | As strict only together with the new `AWebhookThatMayHaveArrivedEarlierNeverEndsAsNotSent`. The old one was right, but its rule has moved from the replica to the gateway. |
| `tests/languages/test_orphans.py` | Each language has one more way to start work. | Stricter. The old cases are as they were. |

## The new tests of open bugs

All seven showed their bugs in both of two runs on one core, under stalls of 20 to 300 ms.

| test | change | verdict |
| --- | --- | --- |
| `OldEtcd` | New. | Sound. With the archivers paused, both refusals lasted for all of the 22 s that were watched, so a slow machine cannot miss them. Either refusal keeps the test open, so it will not tell when only one is fixed. |
| `Namesakes` | New. | Sound. A slow machine only widens its gaps. |
| `BrokenPaths` | New, with up to three scenes. | Sound. Chance must move the guest three times to fail it, and a fix must hold three times. |
| `Crashes`, with a stored call | New. | Sound. The order of its events is forced, and the call's timeout is a minute. |
| `Crashes`, with a feed | New. | Sound under such stalls. It needs the feed to act within the guest's wait of 2 s, and does not wait until the last batch's answer has arrived. By reading, a freeze of about 2 s at that moment could hide the bug, and it has no second try. |
| `WrongAnswers`, a failed deployment | New, with up to ten scenes. | Sound. One scene showed the bug 89 times of 89 on a calm machine, and 34 of 35 under stalls. A fix must hold ten times. |
| `WrongAnswers`, local time | New. | Sound. Nothing in it depends on timing. |

## What followed

| finding | what was done |
| --- | --- |
| The test of two lost disks can pass with no forced recovery. | Keeping the third seat down, as advised, made it worse: the guest then needed no force in 3 runs of 4. So our first diagnosis was wrong. Only the case with archivers now accepts that outcome, and the case without still demands the forced recovery. |
| The ladder's episode tried a failed climb again. | It now fails at the first climb that does not reach its rung. |
| No load notices a guest that is left on the top rung. | `OneHostsBits.OfOneLongStallLeaveNoBusyGuestOnTheTopRung` does, on a simulated clock. |
| The test of the nap showed no result after the nap. | It awaits a second result. |
| The workload of `Fetching` is easier. | [Its bug](bugs/late-outputs-keep-requests-waiting-for-a-call.md) is fixed, and it has its former workload again. |
| The tests of a paused host, of two slow hosts, of slips and of the templates' unknown outcomes each check less, and `insist` bounds no reply's time. | Nothing yet. |

## Later changes

| change | a second reader's verdict |
| --- | --- |
| The harness waits for the register. | Slightly weaker. Tests no longer meet the 503 just after `up`, which the product still gives. |
| `test_call_results.py` repeats after a reset. | Stricter in demanding one call to the bank for each order, but it repeats resets without limit. |
| `test_archive_witnesses.py` accepts a second refusal. | Slightly weaker, since either of two passes. |
| `test_leak_meter.py` waits for a resumption. | As strict in its counts. |
| The two new tests of `ChangedPartners` | They weaken nothing. |
