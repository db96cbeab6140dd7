# What the work on bookings had to show: a second reading

A model that wrote none of this work read its tests at 254595a4, and ran none of them.

**The four rules are built and tested, but the work is not complete.** Three of the design's limits are still listed as bugs, and two of those lack a test of their outcome. C still ignores `TZ` in a program that does not use our header. Three known issues give a wrong result in a plain reading.

"Passed" means that the test passed in a run of 906 tests, about an hour before that commit. That run had no unit tests and no plain runs of the simulator. Those are called "in CI", and their results were not seen. No test below is skipped or expected to fail, unless its row says so.

## What is missing

| aim | what is missing | what would close it |
| --- | --- | --- |
| Each unavoidable case is a limit | Full memory or a late crash without `--restart-on-crash`, and a full store that refuses the calls that would empty it, are still known issues, with three tests that are expected to fail. The late crash and the slow upgrade are still "Missed" in the guarantees. | Move them to the limits, and make those three tests demand the true outcome. |
| A test of full memory's outcome | Only a test that is expected to fail keeps memory full without `--restart-on-crash`. | Demand 500, that the refused request changed nothing, and that the earlier state is kept. |
| A test of a slow upgrade's outcome | The upgrade's own refusal is tested. The 503s that a busy guest's clients get have only a script, and [their cause is not traced](bugs/slow-upgrade-refuses-a-busy-guest.md). | Hold an upgrade behind a plain call under load. Demand that no refused request was carried out, and that each other was, once. |
| `TZ` is honoured or refused | The refusal is in `tercet.h`. A C program that does not include it, such as an ordinary server, still gives UTC as local time. The manual says so, but this is not among the cases that may become limits. | Refuse such a deployment, with a test, or record a decision to allow it. |
| No known issue loses data or answers wrongly | See [below](#the-known-issues). | Fix the three, or stop saying so. |

## The design's acceptance

| item | test | result |
| --- | --- | --- |
| 1. The lock | `test_tellers.py`: `a_lock_that_is_no_mutex_holds_though_overlap_is_given` demands one charge for two orders. | Passed |
| 1. The queue | `test_tellers.py`: `an_upgrade_awaits_work_that_is_queued_for_a_job_of_the_start` demands the refusal. | Passed |
| 1. The webhook | `test_timers_and_secrets.py`: `a_guest_that_failed_at_a_webhook_gets_it_again` | Passed |
| 1. The stranger | `upgraded_token_test.cpp`: `GivesTheNewProgramNoStrangerWhoWasQueued`, which is skipped only in format 5. Its twin with `--force` is still an open bug. | In CI |
| 1. The dates | `test_javascript_and_node.py`: `odd_dates_are_read_alike` compares 35 texts with Node. | Passed |
| 1. The gatherer | `test_full_store.py`: `charges_are_booked_though_their_handler_waits_for_other_calls_first` demands the wait, its reason in the status and the log, and 10 bookings. | Passed |
| 1. The awaited timer | `test_tellers.py`: `charged_requests_that_await_a_stored_timer_are_answered_in_an_upgrade` demands five replies of 200. | Passed |
| 1. The generator | `test_tellers.py`: `a_generator_that_was_seeded_once_draws_anew_after_a_restore` | Passed |
| 2. The generative test | `sim.drawn-programs`, 100 seeds. It draws every kind of step and fault that the design names. It fails on a second charge, a false or double booking, or a missing one. It excuses a missing booking only for a plain call, in the third of runs that may crash the program or override a refusal. | In CI |
| 3. `MixedFeatures` | `mixed_features_test.cpp` demands equal outputs and hashes, and that it reached a waiting commit, a stored call, and both ends of an awaiting request. | In CI |
| 4. The tutorial, recipes and templates | `tenant.tutorial`, `languages.tutorial.*`, `tenant.recipes`, `tenant.templates` and `languages.templates.*`. Their checks lost no assertion. The recipes and templates themselves changed, to use stored calls. | Passed |
| 4. `test_books.py` | It lost only its overlapping upgrade, and one refusal's wording changed. | Passed, in four languages |
| 5. Overlaps | `UpgradeAtRest.NeverRunsTwoProgramsThoughOverlapIsSet`, and the four tests of jobs that do not run in two programs in `test_tellers.py`. [Another model read them.](tests-changed-for-recovery-and-rest.md) | In CI, and passed |
| 5. A ticker | `test_tellers.py`: `an_upgrade_beside_a_ticker_in_go_needs_the_tenants_word`, and its twin in JavaScript. That model read them too. | Passed |
| 5. The two hoarders | `test_full_store.py`: `javascript_books_every_charge` and `go_books_every_charge` demand the wait and all 60 payments. Likewise. | Passed |
| 5. Three tests of the last room | They remain, for format 5. The earlier reading named only one successor, so this reading checked all three. `Owing.LastsThroughTheGetsThatFetchABurstOfReceipts` and `Owing.StopsAJobThatWritesUntilItIsRefused` demand the wait. So does `OutgrownStore.*`, in the scene of the test that purged, though it sends no purge during the wait. | In CI |
| 6. The two tests of an approval from a dead gateway | They are gone. | |

## Item 6: the cases that no system can avoid

| case | where it is a limit | the test that its outcome is true | result |
| --- | --- | --- | --- |
| A generator in memory repeats | `backups.md` | `test_tellers.py`: both of `a_restore_says_truly_that_a_generator_repeats_*` | Passed |
| Work after a reply runs out of memory | The README's limits, and the guarantees on upgrades and crashes | `test_tellers.py`: `the_status_and_the_log_name_the_charge_whose_work_ran_out_of_memory` | Passed |
| "Unknown" when a gateway dies | The README's limits, and guarantee 2 | `test_stored_calls.py`: `a_call_whose_gateway_dies_is_booked_as_unknown_and_not_sent_again`. `test_calls.py`: `by_default_a_call_that_is_open_when_its_gateway_dies_is_not_sent_again` | Passed |
| A held call charges a cancelled order | `partners.md`, "What plain calls cannot avoid" | `test_stored_calls.py`: `after_slips_a_plain_call_can_outlast_its_timer_and_still_gets_its_true_result` | Passed |
| Outputs stop behind a result | The same table, and guarantee 5 | `sim.outputs-behind-a-result` and `sim.outputs-behind-a-stored-result` | In CI |
| A lost archiver stops the clock | The same table | `test_stored_calls.py`: `a_lost_archiver_stops_the_clock_of_a_plain_call_but_not_of_a_stored_one` | Passed |
| A slow upgrade holds or refuses requests | The same table. **The refusals are also a known issue, and "Missed".** | `test_stored_calls.py`: `an_upgrade_that_a_plain_call_outlasts_is_refused_and_loses_nothing`. **None was found for the refused requests.** | Partly |
| 422 or 410 after a 202 | Guarantee 2 | `test_key_refusals.py`: `a_202_in_a_pause_says_that_a_repeat_gives_the_verdict_and_so_it_does`. `Promises.NoUuid7IsAcknowledgedThatMayBeRefusedForItsAge` | Passed, and in CI |
| 422 for a refreshed token | Guarantee 2 | `test_key_refusals.py`: `a_repeat_with_a_refreshed_token_is_refused_and_the_old_token_gets_the_reply` | Passed |
| The room for ordinary keys | The README's limits, and `idempotency.md` | `test_keys.py`: `a_full_guest_forgets_no_key_and_acknowledges_none_that_it_refuses` | Passed |
| JavaScript differs from Node | `languages.md` | `test_javascript_and_node.py`: the tests of `Math` and of an error's stack | Passed |
| Two seats are wrong alike | Guarantee 3 | `OutputVote.PassesWhatTwoSeatsGetWrongAlikeWhetherThereAreThreeOrFour` | In CI |
| A full store refuses the calls that would empty it | `store.md` describes it. **It is still a known issue, and the test in `test_open_store.py` is expected to fail.** | `FullStore.ChargesNobodyUntilKeysAreDeleted`. `test_full_store.py`: `a_full_store_sends_what_needs_no_room` | Tested, but not moved |
| A late crash, with no `--restart-on-crash` | `upgrades.md` describes it. **It is still a known issue and "Missed", and a test in `test_open_engine.py` is expected to fail.** | `test_new_settings.py`: `a_crash_stands_once_a_later_requests_reply_has_left` | Passed, but not moved |
| Full memory, with no `--restart-on-crash` | **Only in the known issues, with a test in `test_open_engine.py` that is expected to fail.** | **None was found.** | Missing |

## The other aims

| aim | evidence | result |
| --- | --- | --- |
| A refusal or wait says why, and what to do | The tests of the full store read the status and the log. That of the ticker reads the command's refusal. | Passed |
| The SDKs' guesses are deleted, and the host's kept apart | The SDKs no longer name `mark_exclusive`. The host's code is in files named `format5_*`, and in [a few sections and branches](rest-instead-of-guesses.md#what-stays-for-now). A comment in `tercet_store.h` still speaks of an overlapping upgrade. | Built |
| A 202 still comes in a pause | `test_key_refusals.py`, as above | Passed |
| Stored calls in what users copy | All four templates, all three acquirers and the recipe of a shop make them. `stored_call_cases.py` runs the same cases in all four languages. | Passed |
| A retried form | `test_key_refusals.py`: `a_form_with_a_new_boundary_is_told_that_its_first_try_stands` | Passed |
| An empty signing key | `an_empty_signing_key_is_refused_and_a_webhook_with_none_still_has_its_id`, in four languages. Only its name was read. | Passed |
| A deleted value | `KeyValues.ThatAreDeletedOrReplacedCannotBeReadInTheFile` | In CI |
| A waiting webhook | `a_webhook_that_is_being_retried_can_be_found_and_withdrawn`, in four languages | Passed |
| A scan's total | `test_scans.py`: `ScansBesideWrites` in four languages, and purges in `Scans` | Passed |
| `go test` refuses what a guest does | `test_go_outside.py`: `each_limit_of_a_transaction_is_that_of_a_guest` | Passed |
| An error's cause | `test_javascript_and_node.py`: `the_log_has_each_fact_that_node_prints` | Passed |
| A redirect's prefix | `FrontTest.ALocationThatMeansTheGuestGetsThePrefixThatItsClientUsed` | In CI |
| The client's address | `test_clients.py`: `a_guest_is_told_its_clients_address_and_not_what_that_claims`. Only its name was read. | Passed |
| `Transfer-Encoding: gzip, chunked` | `server_test.cpp` demands 501. | In CI |
| `TZ` | `local_time_is_refused_if_tz_names_another_zone_than_utc`, in `test_books.py` and `test_sqlite.py`. **Both programs include `tercet.h`.** | Partly |
| Each template through every fault | `templates.py`: `each_payment_is_charged_at_most_once_and_booked_once_through_every_fault` has each fault that was asked for, and counts each booking. | Passed, in four languages |
| An upgrade adds under a second | That test prints the figure, and does not assert it. In two runs of all four languages it was 0.06 to 0.31 s. | Measured |
| The nine scripts and their controls | [The last checks](the-last-checks-of-0.4.0.md) ran all 18. | Not run again |

`languages.go_jobs.Jobs` passed in that run, and failed in the next, by a refused upgrade. [Its fix](a-call-as-the-save-begins.md) is later than the start of both, so this reading saw no result for the fixed code.

## The known issues

The list and the README say that no known bug loses data or gives a wrong answer. In a plain reading, three entries do.

| entry | why |
| --- | --- |
| A feed can miss a swap of the store's file. | The feed marks no gap, so the receiver's copy is silently wrong while batches say that it is whole. The case is narrow. |
| A call can reach a shard whose deployment then fails. | The shard answers the call and is then stopped, so acknowledged work is dropped from service. The next entry adds that the archive then gives the failed shards, and not the earlier service. |
| A restore to an earlier time can give the latest state instead. | The command reports a failure, but a guest is restored at a state that nobody asked for. Nothing is lost. The last checks already count this as a miss of the work on recovery, but not of this work, which has the same aim. |

Three more are listed under security, and give an answer to somebody who should not have it: withdrawn credentials that come back, a reply that is fetched by its UUID, and queued strangers in a forced upgrade.
