# Tests that failed on correct code, or seemed to

CI twice refused a day's work over a test that fails only now and then, and four more kinds of test were suspected. Each was traced or measured. All runs were on three cores of a machine whose load was 50 to 350.

| test | what we found | what changed |
| --- | --- | --- |
| `a_rolling_restart_of_every_node_loses_no_request`, sanitized | Its load is 300 requests a second, whatever the cluster answers. Under the address sanitizer one core answered 178. The backlog grew until 6,038 requests had waited 60 s, though none was lost or wrong. It passed on two cores and on three. The refusal itself was [the bench's own storm](bugs/bench-keeps-its-own-storm-going.md). | It takes two places in its phase, so that it never shares two cores with another test. Its load and limits are as they were. |
| `old_etcd.WithAnUpgradeUnderWay` | The test was right: [an upgraded guest took a caller with no token](bugs/upgraded-guest-takes-a-caller-with-no-token.md). With that fixed, its cases passed 80 of 80 runs. | Nothing. |
| Cases marked `open_bug` | Of the 13 on real clusters that were still open, 12 showed their bug in 17 runs of 17, up to 16 at once. `no_stale_ledger_serves…` missed it about once in 60. It kills two hosts, and if the test is held up between the two signals, the second host hears that the first is replaced. With 0.5 s between them it missed 4 of 4. | The controller is paused while the two are killed. With the same gap it then showed the bug in 32 of 32. That bug is now fixed, and the pause is in `test_witnesses.py`, which has the same scene. |
| `leak_meter.SlowDisks.a_running_guest_takes_up_the_deadline` | Only a guest that owes over 32 bits lengthens the deadline. Slow disks usually cost it 32 to 40. One that finds its rung in four slips owes less, and stays there. That failed 1 of 8 runs, and 1 of 16 on release 0.3.0. | A guest that is not in debt after ten seconds is healed and slowed again. What it must then do is unchanged. It passed 6 of 6, and 24 of 24 in a version that began this after three seconds. |
| `promises`, `promises.commerce`, `promises.roll` | Each run drew a seed, so a change could be refused for an older bug. | CTest gives seed 1, chosen before any run. Races still differ from run to run. |
| `commerce/episodes.py` | In `move_by_backup+site_destroyed` the site can go before the stop has written its file. The check then crashed on removing that. | It demands the file of a stop that said it had succeeded, and of no other. |
| `AStormRages` | The pause of 1.95 s is from before [a fix](bugs/learner-asks-the-frozen-host-first.md). Its four cases paused for 0.75, 0.80, 1.54 and 1.57 s at a load of 110 to 140, against the bound of 2 s. | Nothing. |
| `greedy_tenants.Fetching` | Its one failure was [a real bug](bugs/waiting-responses-filled-a-gateway.md). The gateway's peak is now 107 MiB where the test looks, and levels off at 117, against the bound of 150. | Nothing. |

The episode `move_by_backup+site_destroyed` is in no short run, and it still failed both times that it was tried, each for another reason. Both were faults of the product, and `test_lost_amid_a_move.py` now has a scene for each.

- The site went amid `restore FILE --continue`. The file was then refused as used, and `restore --site` said that one archiver of three could vouch, though all were up. Only a fork was left. The other two had yet to fetch the new guest, and could not tell that from having lost it. They now vouch for it from its first claim on.
- The site went amid `stop --backup`. The site was restored in 5 s, but the command waited 90 s for a hold that had gone with it, and then failed. That used up the time that the check allows. It now asks the leader each second whether the hold is still its own.

## What we did not do

- **Bound the gateway's own count of bytes, and not its memory.** The bug that the test found was in bytes that nothing counted, so that test would have been weaker.
- **Shorten the pause in a storm.** It is 900 ms of patience and up to two syncs of 400 ms. Less patience would change when every guest replaces a seat, for a margin that is already 0.25 s or more.
- **Run `AStormRages` alone.** That would add a minute to CI, and it passes on a machine that is far busier than in its phase.
- **Slow the sanitized load to what the cluster answers.** That changes a fault test's workload.

The cases marked `open_bug` that need the guests in Go and JavaScript were read, and not repeated. The thread sanitizer was not measured.

## The check of promises

CI later refused a day's work over `promises` and `promises.roll`, and kept none of their output. A run of the tests therefore now ends with the last lines of each that failed.
We ran both again and again beside other work, on disk and in memory. Two rules that both of them apply were wrong, and only a stalled machine shows that. We do not know that these were CI's failures.

| rule | what it did not know | what changed |
| --- | --- | --- |
| `median` | A median is raised to the previous batch's time if other seats decided that one. The rule allowed this only with four proposals, so it broke when a fourth seat retired amid late medians. Fourth seats now come and go far more often. | It allows that with three too. If the previous batch was not sampled, a status must show that the seats changed. A new forgery takes the latest of three. |
| `bits-lengthen-the-deadline` | The end of a lasting trouble drops the meter's wait, as the manual says. The rule knew that only of an overload. Its forgery also began from a real status, whose slips could excuse it. | It allows no wait after a resumption that no new gateway explains. The forgery begins with no slips. |

We then read every rule that the two runs apply, and asked what a stall of the machine would do to it. Six more could fail on correct code. Only the first two were seen in runs.

| rule | what it did not know | what changed |
| --- | --- | --- |
| The rules that compare two statuses | They took every status to be under 1.5 s old. In one run 26 of 3,951 were older, by up to 4 s, because a gateway or the sampler was held up. | Each report is dated by the age of its epoch, and the old ones are left out. |
| `keeps-serving` and `saves-on-two`, in `stranded` | They are no rules of time, yet their windows lasted 3 s. At a load of 160 a payment with a call took longer. | The windows last until the answer has come, or 20 s. A 202 that comes after 3 s breaks `short-pause`, which is a rule of time and says so. |
| `never-from-two`, `never-on-one` | A guest's seats were counted while its fourth replica might be about to vote. | Such a guest is left out of the window. |
| `documented-answer` | Other gateways may give 404 for a moment after a guest is made (guarantee 10), and some episodes call theirs at once. | It is allowed until that gateway has served the guest, for 5 s at most. A new forgery has a gateway forget a guest. |
| The copy of an old disk | It began 50 ms after the signal to stop, when a thread might still be renaming a file. | It waits until every thread has stopped. |
| The forgery for `release-unshifted` | A real change of the deadline could excuse its shift. | It has statuses of its own. |

A forgery could be spoiled in the same way. One claims that no request got a 503 in some window, and once a real 503 lay there. So a forgery that is missed, or that finds no suitable request, is now made again in seven other parts of the run. In one run of each check, all 189 forgeries were caught in all eight, so such luck is rare.
We did not forge a stored record, which would never fail by luck. It would also not show that a check is blind to what the product now says.

Two risks remain. A guest's seats can change between the look at the status and the pausing of the controllers. And if the machine stalls a gateway for 1.2 s outside any fault, that gateway is replaced, which the rules about calls do not expect.

## A third refusal

CI refused the work a third time, over three tests. Two have their own entries: [a call that a job makes as its save begins](a-call-as-the-save-begins.md), which was a fault of the product, and [a sanitized unit test that ran out of time](the-sanitizers-lost-frames.md).

To find more, we ran the tests on real processes with a preloaded library that stalls each thread at random, for up to 250 ms, before it polls. The machine's load was 160 to 230 on 32 cores.

| test | what we found | what changed | second reader |
| --- | --- | --- | --- |
| `an_older_controller_never_follows_a_newer_while_another_is_up` | The test was wrong. A newer controller stands for election 200 ms sooner than an older one. But each dates the leader's last pulse from when it first sees it, so one that has just started is up to 250 ms late. In simulated time the older won 13 of 150 elections if the leader died within 50 ms of that start, and 0 of 475 after that. So only a fast machine shows it: it passed 60 of 60 runs on a busy one. The newer controller takes the lead back at once. | `election_test.cpp` replaces it. It kills the leader 50 times, at every phase of the pulse, and fails with the rule inverted. A second case has the older one win, and lose the lead within 200 ms. | Accepted. Its older controller is this code with a lower format, but the election is as in 0.3.0. **Reversed since:** it was [a bug of the election](bugs/an-older-controller-won-the-election.md), and the test is back. |
| `an_archiver_fetches_rotten_pages_again_if_their_host_restarts` | It counted the archiver's short links by reading `/proc/net/tcp`, which had 133,000 rows and took 0.5 s to read. An earlier fix had raised the links' delay from 100 to 400 ms. No snapshot then came in time, so the test broke a fetch of the snapshot and never one of pages. It failed 3 of 9 runs, once with `ss`, which is eight times faster. | The delay is 100 ms again. The test waits for the snapshot's file, restarts the hosts, and waits until the flipped bits are put back. It passed 8 of 8, and failed 3 of 3 with the repeated fetch taken out. | Accepted. A restart that comes late now passes with no broken fetch. |
| `a_fork_that_rests_amid_a_job_is_released_only_when_that_has_ended` | The test was right: a payee was paid twice. The gateway takes the fastest seat's word for whether the guest has a timer pending. Between that seat's call and the call's vote, the fork had neither a timer nor a held call, so `calls --release` ended its review. | A fork may be amid a job until a quorum has run the whole log. A new case delays two seats by 150 ms. It failed 6 of 6 before the fix, and passed 12 of 12 after it. | None needed. |
| `16666_requests_may_be_unanswered…` and `8192_repeats_may_wait…` | Both sent a burst, and assumed that all of it was admitted. A gateway whose guest has just slipped rightly sheds some. The second also assumed that the burst took under 200 ms, after which the gateway keeps 16 more repeats itself. With stalls, about a third of the runs of each failed. | Requests that are shed are sent again, and the clients' timeout is 60 s. The repeats begin after those 200 ms. Both now count every status exactly. With the same stalls each passed 24 of 24. | Accepted: stricter in its counts. |
| `the_original_serves_on_if_the_archive_is_lost` | It forges the record of a guest that is held for a restore, but left the guest's gateway running. If that gateway heard of the hold late, it first fed the emptied archiver. The restore could then neither go on nor be given up. A real hold has taken the guest from its gateway before the record is written. | The gateway is killed with the archiver. It passed 24 of 24 with stalls. | Accepted. |
| `tenant.templates` | It takes 40 to 55 s, and CTest allowed it 180. It ran out of time once with stalls. | The tests of its folder get 900 s, as the other tests on real processes do. | Accepted. |
| `Tutorial.go` | Once, its first `curl` failed for good before the guest served. We infer that another test had been given the same free port. | `free_port()` keeps its port bound until the test ends. | None needed. |

Two margins were measured, and left as they are.

- `a_spinner_on_each_host_does_not_hold_up_payments` has a median of 16.3 to 16.5 ms against a bound of 32, and 16.1 to 16.2 on release 0.3.0. Both are three runs at a high priority.
- `each_host_in_turn_comes_back_wiped`, under the address sanitizer, fell behind its load once at a load of 200. With three cores of its own it keeps up, and ends in 24 s. Its phase gives it five.

## A guest on a crowded core

`a_guest_wakes_from_its_nap_though_its_hosts_take_seconds_for_each_checkpoint` failed in one of four whole runs: the guest gave no answer for 60 s. The test pins three hosts to one core, and it started together with the fuzzers, which use that core too.

With 2 to 20 spinning processes on the core, CI beside it and a second client, it failed six times of six. The guest stood on the top rung, where a reply waits 2,048 ms, and the second client got 503 or 504. Four earlier runs with spinners passed, in 5 to 23 s. We did not establish whether the guest had woken in the failed runs, so that scene is now a known issue.

The test assumes a whole core, and has moved to the quiet phase. Each of its tries may now take 10 s and not 2, within the same 60 s. With that alone, one run beside six spinners passed.

A second reader accepted the longer tries: a guest that never thaws still fails, and the three tests that share the helper keep their assertions. It did not accept them as the explanation, since a repeat can join its pending original. Another reader accepted the move to the quiet phase, which changes no assertion.

## An archiver that died too early

`a_quarantined_guest_is_not_deleted_for_want_of_a_gateway` failed in one of five whole runs. It restarts the controller, and then kills the only archiver. If the new leader had not yet heard from that archiver, `tercet stop` was rightly refused for that reason, and not for the reason under test. The helper now waits until the leader has the register. With the archiver paused for 3 s across the restart, the old test failed with the same message, and the new one passed. No assertion changed, and a second reader accepted it.

## A fourth refusal

We ran the tests that CI had refused under stalls of 20 to 300 ms, with a third of a core or a little more for each cluster, on a machine whose load was 100 to 1,500. `sanitized.call_results` showed [a bug of the product](bugs/planned-move-beside-slow-hosts-loses-replies.md).

| test | what we found | what changed |
| --- | --- | --- |
| `former_seats_wait_for_archivers_that_are_merely_down` | It failed 1 run of 100. The test was frozen between its two kills, so h2 heard that h1 was replaced, and the guest was rightly refused for another reason. A gap of 0.5 s forces that. So does stopping h3 before it has deleted its replica. | The controller is paused for the kills, and the test waits for h3. It passed 100 of 100. `test_witnesses.py` and `test_former_seats.py` each had one of the two races. |
| `each_payment_is_charged_at_most_once_and_booked_once_through_every_fault`: its tries | They timed out after 2 s, and the top rung holds each reply for 2.048 s. A repeat gets the reply only if it joins its original in those 48 ms. With a client that was 0.2 s slow, 27 tries in a row timed out. | The requests that crash the guest and fill its store wait 5 s for each try. The payers' requests are as they were. |
| The same: its last check | It asked for the outcomes one by one, at 2 s each on the top rung, and ran out of time. | It asks for 64 at once. |
| The same: which outcomes may be unknown | It took the bank to answer 4 s after a call's arrival, and the result to be saved within 4 s more. But the bank shares an interpreter with hundreds of payers' threads, and noted some answers 14 s after their calls. Results also wait at the gateway while the hosts are behind. Our first guess blamed only the gateway, and a check by the order of arrivals failed in the same way. | The bank must have answered such a call after the last saved call had arrived. On a calm machine that is the same bound, and it now applies to every unknown outcome. It no longer bounds how long all results may wait together. |
| `sanitized.call_results`, with one gateway | In 3 runs of 23 a connection was reset. A slow gateway shortens its accept queue, and the kernel then answers with SYN cookies. It resets a client whose first segment it has dropped. A plain socket with a queue of 16 reset 337 of 600 such clients, and had accepted none of them. That this was the test's reset is inferred. | An order whose connection is reset is sent again, and the bank must get each order exactly once. It passed 30 of 30. |
| `ManyCalls` in `unit.replica` | Two cases compared CPU times. We saw neither fail. | They count looks at open calls and hashed bytes, and demand exact numbers. |
| `so_is_one_whose_overdue_step_makes_no_call` | It passed 120 of 120. A review ends only when two seats have run the whole log, with no timer pending and no call open. | `ReviewOfAPayroll` checks that on a simulated clock under stalls. All 16 seeds fail with the former rule. |
| `an_old_etcd_revives_no_token_though_all_that_knew…` | It passed 100 of 100. [Its cause](one-register.md#three-races-that-only-a-whole-ci-run-showed) is still only inferred. | Nothing. |

CI kept no output of the templates' failure, so we do not know which of the three it was, if any. In four runs on a starved machine, a payment that was sent after the gateway's return also ended as unknown. We suppose that the starved bank let its call time out, and did not show that.
