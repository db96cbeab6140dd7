# The known bugs of 0.3.0 today

Rows 1 to 111 are the known issues in the README of 0.3.0 (6b688480), in its order. U1 to U38 were known then too, but that README lacked them. A model that wrote none of the fixes judged each against ba2ea11e, so later fixes are not counted here.

| range | rows | fixed | limit | open † | open | not shown |
| --- | --- | --- | --- | --- | --- | --- |
| Lost data and wrong answers: 1 to 25, U1 to U22 | 47 | 25 | 15 | 1 | 6 | 0 |
| Security: 26 to 31, U23 to U28 | 12 | 3 | 0 | 4 | 5 | 0 |
| The rest: 32 to 111, U29 to U38 | 90 | 16 | 3 | 31 | 33 | 7 |
| All | 149 | 44 | 18 | 36 | 44 | 7 |

**Three ways to lose data or answer wrongly still show on real processes, and the known issues lacked them:** [U5, U14 and U22](#three-that-still-show).

| verdict | meaning |
| --- | --- |
| Fixed | The body of the test was read, and it demands the right result. |
| Limit | It still happens. The design of [recovery](archivers-have-the-last-word.md) or of [the guest model](rest-instead-of-guesses.md) kept it as a limit, and an ordinary test demands that the outcome is reported truly. |
| Open † | It has a test that is expected to fail, and a line with a dagger in [the known issues](../docs/known-issues.md). |
| Open | It has no such test. It has a line in the known issues, unless the row says otherwise. |
| Not shown | Nothing shows whether it is still true. |

A row with several parts takes the verdict of its worst part. If that part is open, one expected failure is enough for the dagger.

This is mostly a reading. None of the tests that are named was run for it, and most expected failures were matched only by name. A row that is open and listed was not reproduced again. The few runs used a build of 0.4.0 from just before the last few commits, on three cores.

## Lost data and wrong answers

| row | at 0.3.0 | today | evidence |
| --- | --- | --- | --- |
| 1 | An upgrade drops unmarked work that it cannot see. | Fixed | `Tellers.test_an_upgrade_waits_for_after_func`, `test_an_upgrade_awaits_work_that_is_queued_for_a_job_of_the_start` |
| 2 | An overlap gives 502 to charged requests that await a stored timer. | Fixed | Programs no longer overlap. `test_charged_requests_that_await_a_stored_timer_are_answered_in_an_upgrade` |
| 3 | Work after a reply is lost when memory runs out. | Limit | Guest model. `test_the_status_and_the_log_name_the_charge_whose_work_ran_out_of_memory`. A restart no longer gives work up: `test_a_go_guest_whose_memory_stays_full_ends_its_unmarked_work_first` |
| 4 | A large ledger is lost if its only archiver dies amid `--replace`. | Fixed | `test_its_source_may_lose_its_disk_while_all_nodes_restart`. With a lone archiver the loss is still possible, so the design has that case need force: `ReplacedLedgers.test_with_one_archiver_it_needs_force` |
| 5 | With two zones, losing one loses what it alone confirmed. | Limit | Recovery. `test_with_no_archive_only_the_operators_word_gives_up_what_a_zone_had`, `test_the_archive_has_what_was_saved_while_a_seat_was_down` |
| 6 | A nearly full store charges a card and cannot book it. | Fixed | `test_charges_are_booked_though_their_handler_waits_for_other_calls_first` |
| 7 | A site lost while most archivers are down loses all replies since. | Limit | Recovery. `sim.archive-falls-behind` bounds it at 10 s. `test_a_site_that_is_lost_while_its_lone_archiver_is_down_names_a_moment_before_what_is_missing` |
| 8 | An archiver's old folder counts in a restore, so cards pay twice. | Fixed | `test_an_archiver_that_was_replaced_is_no_witness_beside_one_that_missed_that`, `test_an_earlier_copy_of_its_own_folder_is_no_witness_after_the_site_is_lost` |
| 9 | After an old etcd or a rebuild, a stale ledger serves. | Fixed | `test_no_stale_ledger_serves_while_every_node_that_knows_better_is_away`, `test_a_rebuild_takes_no_namesake_that_an_archiver_saw_abandoned`, `test_nothing_is_deployed_before_the_rebuild_though_every_host_of_the_guest_is_down` |
| 10 | A lone archiver cannot mend some rot. Emptied ones lose history. | Limit | Recovery, for a lone archiver. `test_two_places_of_a_module_are_reported`, `CorruptionOnALoneArchiver.test_so_is_a_large_ledger`. The rest is fixed: `test_a_running_guests_history_outlasts_disks_that_are_emptied_in_turn` |
| 11 | Lost or old disks, or a liar, lose acknowledged inputs. | Limit | Recovery. `TwoSeatsLostInAVeryLongPause.ServeOnlyByForceIfTheGatewayChangedToo`, `TwoSeatsLost.ToOldCopiesOfTheirDisksServeOnlyByForceIfAControllerKnewOfMore`. Nothing can report the liar's case. `sim.withheld-from-all-but-the-archive` shows that `--archive all` closes it. |
| 12 | A lost site loses its last second, or a minute with its archivers. | Limit | Recovery. `test_a_guest_names_its_moment_and_waits_for_its_tenant`, `test_a_site_that_is_lost_with_its_archivers_comes_back_as_forks` |
| 13 | Under an overlap, an unseen lock or job pays twice. | Fixed | Programs no longer overlap. `test_a_lock_that_is_no_mutex_holds_though_overlap_is_given` |
| 14 | A gateway of format 3 sends open calls again. | Fixed | Format 3 no longer runs. `test_no_node_of_this_release_joins_the_cluster_before_its_format_has_risen` |
| 15 | `restore --continue` takes a used file again, and cards pay twice. | Fixed | `test_a_copy_of_a_file_is_not_continued_on_another_cluster`, `test_a_new_site_knows_that_it_was_used` |
| 16 | After a restore, a seeded generator gives new orders old keys. | Limit | Guest model, where the state is in memory. `test_a_restore_says_truly_that_a_generator_repeats_without_restart_on_crash`. Otherwise it is fixed: `test_a_generator_that_was_seeded_once_draws_anew_after_a_restore` |
| 17 | Six of 4,200 timers once fired early after a restore. | Fixed | `sim.timers-across-restores`, which allows two ticks. [It has passed 10,000 seeds](one-verdict-for-every-way-back.md#what-the-smaller-bugs-turned-out-to-be). |
| 18 | A held call outlasts the guest's timer, and charges a cancelled order. | Limit | Guest model. `test_after_slips_a_plain_call_can_outlast_its_timer_and_still_gets_its_true_result` |
| 19 | When a gateway dies, an approved POST ends as unknown. | Limit | Guest model. `test_a_call_whose_gateway_dies_is_booked_as_unknown_and_not_sent_again` |
| 20 | A restore from S3 serves a stopped guest's old state. | Limit | Recovery. `test_a_guest_that_was_stopped_in_an_outage_of_s3_comes_back_only_for_a_review` demands only that the command names the guest and its time. `test_a_site_that_is_lost_with_its_archivers_comes_back_as_forks` demands the review. |
| 21 | `restore --site` revives a discarded guest, or omits a running one. | Fixed | `test_a_guest_that_was_discarded_does_not_come_back_with_a_site`, `test_a_second_failover_to_the_same_etcd_restores_a_guest_that_had_gone_back` |
| 22 | A guest's 500 to a webhook is replayed to every attempt. | Fixed | `test_a_guest_that_failed_at_a_webhook_gets_it_again` |
| 23 | A true repeat gets 422, or a fresh key 410, even after a 202. | Limit | Guest model. `test_a_repeat_with_a_refreshed_token_is_refused_and_the_old_token_gets_the_reply`, `test_a_202_in_a_pause_says_that_a_repeat_gives_the_verdict_and_so_it_does`, `Calendars.AllOfThemWrongForAWhileLeaveNoTrace` |
| 24 | JavaScript silently differs from Node. C and SQLite ignore `TZ`. | Open † | `test_a_c_program_without_the_header_does_not_pass_utc_off_as_local_time`. `Date` is fixed: `BesideNode.test_odd_dates_are_read_alike`. The guest model allows the rest: `test_math_differs_only_in_its_last_bits_and_its_exact_functions_in_none` |
| 25 | Two of four seats that are wrong alike win votes. | Limit | Guest model. `OutputVote.PassesWhatTwoSeatsGetWrongAlikeWhetherThereAreThreeOrFour` |
| U1 | A crash drops the results of all open calls. | Limit | Guest model, for plain calls, whose results the log names, as in row 3. The templates make stored calls: `test_each_payment_is_charged_at_most_once_and_booked_once_through_every_fault` |
| U2 | A site that is put back from snapshots serves an old ledger. | Fixed | `test_a_site_that_is_put_back_from_snapshots_charges_no_card_twice` |
| U3 | A forced recovery goes behind the archive. | Fixed | `test_a_forced_recovery_does_not_go_behind_the_archive` |
| U4 | An original that is cut off confirms requests beside its continuation. | Limit | Recovery, as part of a lost site. It lasts 10 s at most, and the restore is reported as in row 12. `sim.original-cut-off`, `sim.archive-falls-behind` |
| U5 | With `--restart-on-crash` and any file, an upgrade empties a ledger in memory. | Open | **Not listed.** It showed in three runs of three. The manual states the rule, but no design classes it as a limit. |
| U6 | An upgrade misses one of over 256 goroutines. Calls before there is a store reserve no room. | Fixed | An upgrade now waits for rest, and counts no goroutines. `test_a_go_program_with_a_crowd_of_goroutines_outlives_a_refused_upgrade`. A booking waits for room as in row 6, though no test that was read makes its call before there is a store. |
| U7 | A rebuild counts an old disk as its one lost disk. | Fixed | `test_former_seats_do_not_serve_after_a_rebuild`, `test_so_it_has_if_both_other_disks_go_back_with_etcd_and_the_gateway_is_lost`. What the archive lacks is row 11. |
| U8 | Corruption loses a stopped guest before its copies are scrubbed. | Limit | Recovery, as row 10. No test that was read corrupts all three copies at once. |
| U9 | A write that loses power is assumed not to damage the bytes beside it, though commits share sectors. | Open | **Not listed.** `docs/formats.md` still states the assumption. It was only read, and no loss has been shown. |
| U10 | A retried form is told to use a new key. | Fixed | `test_a_form_with_a_new_boundary_is_told_that_its_first_try_stands`. Its script passed. The repeat still gets 422, but is warned against a new key. |
| U11 | A scan gives wrong totals beside writes. | Fixed | `ScansBesideWrites.test_go`, and the same in three more languages. Its script passed. |
| U12 | A late continuation once sent an old call again. | Fixed | The test had a race, and a real case lay nearby. `test_a_continuation_that_starts_late_sends_no_old_call_again` |
| U13 | A released fork repeats what its original may have done. | Open | **Not listed.** The manual states it, and it needs the tenant's release, but no design classes it as a limit. `test_a_payment_from_after_the_backup_is_not_charged_again_until_the_tenant_accepts_unknown_keys` covers only the time before. |
| U14 | A result waits behind stalled origins, or for room, past the guest's own timer. | Open | **Not listed**, and not in the manual. Stalled origins showed it in two runs of two. The wait for room in the store was not tried. |
| U15 | A replaced gateway that does not know it yet can send its copy of a call late, after the guest was told "unknown". | Open | **Not listed.** The guarantees state it as a limit, but no design classes it as one. It was only read. |
| U16 | A watch from a compacted revision misses a deletion. | Fixed | `EtcdStoreTest.AWatchMissesNoDeletionAtTheCompactedRevision` |
| U17 | A request with `Transfer-Encoding: gzip, chunked` reaches the guest still compressed. | Fixed | It gets 501. `ServerTest.BadRequestsAreToldWhatIsWrongAfterTheGoodOnesAreAnswered` |
| U18 | A tenant's status says "serving" during a review, while every request gets 503. | Fixed | `Reviews.test_a_tenants_status_shows_a_review` |
| U19 | Discarding a webhook that still waits commits with no error, and it is retried for three days. | Fixed | `test_a_webhook_that_is_being_retried_can_be_found_and_withdrawn` |
| U20 | A guest's redirect loses `/g/NAME`, so its client gets 404. | Fixed | `FrontTest.ALocationThatMeansTheGuestGetsThePrefixThatItsClientUsed` |
| U21 | `go test` commits transactions that a guest refuses. JavaScript's log drops an error's `cause` and `code`. | Fixed | `test_each_limit_of_a_transaction_is_that_of_a_guest`, `test_the_log_has_each_fact_that_node_prints` |
| U22 | If all three hosts restart while most calendars are ahead, the guest's clock gains that error for good. | Open | **Not listed.** A stored timer of an hour fired after a second, in three runs of three. |

### Three that still show

| row | the scene | what happened | the control |
| --- | --- | --- | --- |
| U5 | A Go guest with `--restart-on-crash` writes a log file, counts in memory, and gets a plain upgrade. | The upgrade succeeded, and the count began again. | Without the flag, the count is kept. |
| U14 | Six merchants stall after 1.2 MB of their answers to webhooks. The bank approves at once with as large an answer, in a call with a timeout of 3 s. | Neither the result nor the timeout came. The guest's own timer gave the charge up after 6 s. | If they stall after 2 kB, the approval comes in 0.4 s. So it does beside 50 merchants if all answers have about 20 kB. |
| U22 | A guest stores a timer of an hour. Its three hosts and its gateway restart with calendars that are two days ahead. | The timer fired after a second, though timers are promised never to be early. | With true calendars it does not fire. |

No fix was built for any of them. Each has since been given a test that is expected to fail, and a page on what a fix would need: [U5](bugs/restart-on-crash-lets-an-upgrade-empty-a-ledger.md), [U14](bugs/stalled-origins-hold-back-a-large-result.md) and [U22](bugs/wrong-calendars-at-a-restart-fire-timers-early.md). U14 has since been fixed. The counts are from before that.

## Security

| row | at 0.3.0 | today | evidence |
| --- | --- | --- | --- |
| 26 | Going back in time revives a withdrawn credential. | Open | The recovery design allows it if every witness is wiped, but no test that was found shows the report, and the known issues list it. Tenants' tokens are fixed: `test_an_old_etcd_revives_no_token_though_all_that_knew_of_its_withdrawal_lost_their_disks` |
| 27 | A revoked node keeps some powers. Three keys never rotate. | Open † | `Operator.test_etcd_refuses_a_revoked_gateway`. The three keys and a revoked host's predictions have lines, and no test. |
| 28 | `tercet calls`, and backups with no password, can show secrets. | Open | `tercet calls` can still print a secret. A backup now needs consent: `test_a_backup_of_a_guest_with_secrets_needs_a_password_or_plain` |
| 29 | Whoever knows a request's UUID gets its signed reply. | Open † | `test_a_repeat_with_no_signature_does_not_get_a_signed_requests_reply` |
| 30 | Queued requests reach an upgraded program under the old token. | Open † | `ASlowGuestsUpgradeWithAToken.OpenBugGivesTheNewProgramNoStrangerThoughItIsForced`. Without force it is fixed: `ASlowGuestsUpgradeWithAToken.GivesTheNewProgramNoStrangerWhoWasQueued` |
| 31 | Clients can fill a guest's room for keys, or storm its gateway. | Open † | `test_a_client_behind_a_balancer_cannot_fill_anothers_room_for_keys`. The flood of connections has a line, and no test. |
| U23 | With an empty signing key the commit stands, and the webhook leaves unsigned. | Fixed | `test_an_empty_signing_key_is_refused_and_a_webhook_with_none_still_has_its_id` |
| U24 | Deleted values stay readable in the store's file and in backups, and a recorded reply still gives an erased customer's data. | Open | The store is fixed, and its script passed: `KeyValues.ThatAreDeletedOrReplacedCannotBeReadInTheFile`. A recorded reply still keeps erased data for a day, which the manual states. **Not listed.** |
| U25 | A guest cannot learn its client's address, and a false `X-Forwarded-For` arrives unchanged. | Fixed | `FrontTest.TheGuestLearnsItsClientsAddressWhichNoClientCanSupply` |
| U26 | The lengths of the archive's frames tell how alike two requests are. | Fixed | `SavedEntries.TheirLengthDoesNotTellHowAlikeTwoRequestsAre` |
| U27 | A restored state, with its secrets, lies unencrypted on hosts until every seat has a snapshot. | Open | **Not listed.** `docs/formats.md` states it. |
| U28 | A forged backup can give a small guest 64 MiB of open calls. Repeated restores can use up the archivers' room for other tenants' builds. | Open | **Not listed.** The journal records no mend of either half. It was only read. |

## The rest

| row | at 0.3.0 | today | evidence |
| --- | --- | --- | --- |
| 32 | Crashing one shared host passes 128 bits in minutes. | Open † | `sim.open-bug.key-by-a-crash`, `sim.open-bug.key-by-a-pause` |
| 33 | Timing its own deployments gives a tenant 128 bits in 16 minutes. | Open † | `sim.open-bug.key-by-starts` |
| 34 | The bound has room for a key, and leaves much out. | Open | It is listed. |
| 35 | Mixed slips pass their budget. A lost gateway forgives a charge. | Open † | `sim.open-bug.slips-of-several-kinds`, `OneHostsBits.OpenBugOutliveAGatewayThatIsLostAmidASlip` |
| 36 | `tercet leak --senders key` may understate the leak. | Not shown | It is listed as not tested. |
| 37 | Guests that share a gateway signal at 8.5 bit/s. | Open | It is listed. |
| 38 | SECURITY.md has the design's weaknesses, such as one process for all tenants. | Open | `SECURITY.md` lists them. |
| 39 | A tenant that has filled the archivers has its calls wait. | Open † | `test_a_guests_calls_leave_though_another_of_its_tenant_has_filled_the_archiver` |
| 40 | A stopped guest that one archiver missed needs `--force`. | Limit | Recovery. `test_a_stopped_guest_that_is_left_on_one_of_three_comes_back_only_for_a_review`. **Its line has a dagger, and no such test.** |
| 41 | A failed `--until` gives the latest state instead. | Open | The recovery design allows it, but the known issues list it among the wrong answers. |
| 42 | After a rebuild refuses every old guest, restores fail for ten minutes. | Fixed | `test_the_archive_restores_a_guest_after_a_rebuild_has_refused_all`. Format 3 no longer runs. |
| 43 | Losing etcd amid a large `--replace` has both guests refused. | Fixed | No ledger is set aside any more. `test_the_archive_has_it_if_etcd_is_lost_meanwhile` |
| 44 | A host's death amid one gives 503 until it is back. | Fixed | Likewise. `test_a_host_that_dies_meanwhile_is_replaced_and_then_forgotten`, whose disks are not tight. |
| 45 | Such a dead host still counts as the original's last copy. | Fixed | The same test forgets that host with no force. |
| 46 | So does a forgotten one, and the ledger can get 503. | Fixed | The state that it needed is gone. The same test is the nearest, and none has this very scene. |
| 47 | A restored guest once never started after two leaders failed. | Fixed | `ModulesOnHosts.ALeaderThatWakesAfterItsSuccessorHasDiedHasNoCopyDeleted`. That this was the seed's cause was never proved. |
| 48 | A guest can take more disk or memory than is counted. | Open | It is listed. |
| 49 | On starved hosts a guest hoards 86 MiB of results. | Open | It is listed. |
| 50 | After a restore, a host holds three times the state. | Open | It is listed. |
| 51 | A broken host, or rot on two seats, stops a guest. | Open † | `test_a_host_that_ignores_gateways_does_not_keep_a_new_one_from_serving`. Corruption on two seats has a line, and no test. |
| 52 | A guest whose memory stays full gives 500 for good. | Open † | `test_a_guest_whose_memory_stays_full_goes_on_without_restart_on_crash` |
| 53 | A server that leaves 64 MiB of results untaken gets no requests. | Open † | `LargeResults.OpenBugLeaveTheGatewayOpenThoughAServerNeverAsksForThem` |
| 54 | One late crash halts a concurrent server that lacks `--restart-on-crash`. | Open † | `test_a_request_that_crashes_after_another_was_answered_does_not_halt_a_server` |
| 55 | A busy Go server without the SDK takes no request. | Open † | `test_go_without_the_sdk_takes_a_request_while_a_goroutine_can_always_run` |
| 56 | A full store cannot make the calls that would empty it. | Open † | `test_a_full_store_can_send_the_records_that_it_would_then_delete_though_no_call_says_so` |
| 57 | One 16 MiB request crashes Go without the overlay. | Open † | `test_go_without_the_overlay_reads_the_largest_body_whole` |
| 58 | With most archivers down, an open call stops the guest's clock. | Limit | Guest model. `test_a_lost_archiver_stops_the_clock_of_a_plain_call_but_not_of_a_stored_one` |
| 59 | 96 silent name servers fail a tenant's calls to new names. | Open | It is listed. |
| 60 | A new authority shuts out tenants, Prometheus and clients. | Open † | `test_a_client_that_trusts_the_default_certificate_outlasts_a_new_authority` |
| 61 | A move that takes over 2 s refuses requests. | Open | It is listed. |
| 62 | All three long checks of the promises failed, untraced. | Not shown | [Two of three long checks now pass](the-last-checks-of-0.4.0.md). The third is listed as not explained. |
| 63 | An upgrade that waits for a call has a busy guest refuse. | Open | The guest model allows it for plain calls, but no test that was read shows the refusals, and the known issues list it. |
| 64 | A new gateway amid a token's stalled upgrade gives 503. | Fixed | `AnUpgradeWithAToken.ThatCannotBeginKeepsNobodyWaitingAtANewGateway` |
| 65 | The last gateway to stop shuts out guests, and abandons calls. | Open † | `test_the_last_gateway_serves_while_it_stays_for_a_call` |
| 66 | Passed-on uploads get 429 early. Calls by name wait unordered. | Open † | `UploadLines.OpenBugRefuseNoUploadWhoseTurnIsWithinTenSeconds`. Calls between guests have a line, and no test. |
| 67 | A passed-on flood gets its neighbour refused. | Fixed | `RelayTest.AnOwnerThatIsBehindRefusesAPassedOnFloodAndNotItsNeighbour`, `IntakeTest.AFloodThatKeepsTheCoreBehindJustByComingDoesNotGetItsNeighbourRefused`. Its script passed once here. It failed twice on saturated cores in the last checks. |
| 68 | A quiet guest beside a flood waits up to 7 s. | Open † | `StarvedGateway.OpenBugKeepsAQuietGuestsWaitShortBesideAFlood` |
| 69 | One overloaded gateway starts a storm of retries on all. | Open | It is listed. |
| 70 | In the fleet's run with faults, 7% of replies went unchecked. | Not shown | It is listed as not tested. |
| 71 | Half a second of dear requests shuts a guest for a minute. | Open † | `DearGuest.OpenBugIsGivenOnlyAFewOfItsFirstBurst` |
| 72 | A leader's silent death leaves commands' outcomes unknown. | Open | It is listed. |
| 73 | A revival can take two minutes. A backup took 20 s. | Open | It is listed. |
| 74 | A few slow requests can slow a guest for an hour. | Open | It is listed. |
| 75 | Two slow disks take a guest to waits of 2 s. | Open | It is listed. |
| 76 | The leak meter adds up to 2 s for honest guests. | Open † | `GatewayFailures.OpenBugDoNotCostAHighRungAgainAfterManyStallsOfTwoHosts` |
| 77 | With a replica down, outputs stop at a call's result. | Open | The guest model allows it for plain calls, so its expected failure became the passing `sim.outputs-behind-a-result`. But the brief promises these outputs, so it counts as a bug. Stored calls are spared: `sim.outputs-behind-a-stored-result`. |
| 78 | Writing a restored state delays a neighbour's repair by 4 s. | Fixed | `ModuleShelfTest.ASmallModuleWaitsForNoRestoredState`. **Its line is stale.** The restore that once hung is still not explained. |
| 79 | A frozen host beside a slow disk pauses for nearly 2 s. | Fixed | `ModulesOnHosts.ALearnerDoesNotBeginWithTheFrozenHostThatItReplaces`. The pause is now 1.55 to 1.84 s. |
| 80 | The only gateway's restart waits for a slow host. | Open | It is listed. |
| 81 | A lost zone takes 25 s. Other failovers also pass 2 s. | Open † | `sim.open-bug.zone-lost-with-less-cpu`. The other failovers have lines, and no test. |
| 82 | Losing the machine with both leaders pauses guests for 3.4 s. | Open † | `sim.open-bug.both-leaders-lost` |
| 83 | A large guest's second loss pauses it for a whole copy. | Open † | `sim.open-bug.large-guest-loses-two` |
| 84 | A broken new replica holds up a repair for 15 s. | Open † | `OneLiar.OpenBugPausesALargerGuestForLongerThanPromisedAsItsLearner` |
| 85 | In a full cluster a large guest loses its fourth replica. | Open † | `AGrownGuest.OpenBugKeepsItsStandbyInAFullClusterThoughItsTenantHasMostGuests` |
| 86 | A long overload makes all replies wait 2 to 9 s. | Open † | `MeteredOverload.OpenBugAnswersWhatIsAdmittedPromptlyThoughTheMeterIsSpent` |
| 87 | So does a flood in clumps, for 1 to 5 s. | Open † | `Overload.OpenBugAnswersPromptlyAfterALullAsLongAsARetryWaits` |
| 88 | On slow hosts the first bursts are admitted whole. | Open † | `OverloadedHosts.OpenBugAnswerWhatIsAdmittedOfTheFirstBurstsPromptly` |
| 89 | A limit takes eight minutes to double. | Open † | `StallingHosts.OpenBugGetTheirLoadBackOnceTheyHaveRoomAgain` |
| 90 | An upgrade holds requests for 5 s behind a slow call. | Limit | Guest model. `test_an_upgrade_is_refused_while_the_old_program_awaits_its_partner`, `test_an_upgrade_that_a_plain_call_outlasts_is_refused_and_loses_nothing` |
| 91 | Archivers once lagged four minutes. A guest once paused 17 s. | Not shown | Both are listed as not explained. |
| 92 | Replies leave at a deadline, and not at the second copy. | Open † | `test_an_output_leaves_when_its_second_copy_arrives` |
| 93 | A guest of format 3 takes a secret only by a restore. | Open | `test_an_upgraded_guest_still_takes_no_secret_and_the_refusal_names_the_way` is an ordinary test. **Its line has a dagger, and no such test.** |
| 94 | A guest with all seats in one of three zones gets 503. | Open | It is listed. |
| 95 | A fork loses an origin that a former namesake gave up. | Open | It is listed. |
| 96 | A fork's unfinished work needs a review by hand. | Open | It is listed. |
| 97 | An upgrade can take over without its new callers' token. | Fixed | An upgrade no longer changes the token. `test_an_upgrade_that_fails_leaves_the_guest_guarded_and_says_by_which_token`, `test_it_ends_with_its_token_under_a_copy_from_before_its_order` |
| 98 | A lowered quota refuses a tenant's `restore --replace`. | Open | It is listed. |
| 99 | Two seats shared a zone, and a gateway lingered, for 60 s. | Not shown | The zone is U33, which is fixed, so **its line is stale.** The gateway that lingered is listed as not explained. |
| 100 | A large request of format 3 is archived 250 ms late. | Not shown | Its line and its test are both gone. Format 3 no longer runs, but no test that was found gives a large request to a guest with settings of that format. |
| 101 | Behind HAProxy, a header's name of 256 bytes gives 504. | Open † | `test_a_reply_passes_with_a_header_whose_name_has_256_bytes` |
| 102 | A wrong bit in old keys or a ledger is found late. | Open | It is listed. |
| 103 | Two equal proposals decide while the third host is silent. | Open | It is listed. |
| 104 | Beyond 60 ordinary keys a second, new ones get 503. | Fixed | The default is now 1,000 a second. `KeyRoom.ADayAtAThousandASecondLeavesRoomFor202s` checks the arithmetic, and `KeyRoom.KeysOnDiskOutliveCrashesUpgradesAndBackups` the mechanism. |
| 105 | The full rate, the systemd units and the dashboard are untried. | Not shown | It is listed as not tested. The fleet has now run at a quarter of its rate. |
| 106 | Go and JavaScript do not reach 5,000 requests a second. | Open | It is listed. |
| 107 | The example acquirer serves 300 a second, and then waits 40 s. | Open | It is listed. |
| 108 | A sudden 5,000 HTTPS calls a second mostly fail. | Open | Calls can now use HTTP/2, but only if they ask for it. |
| 109 | Go without the overlay is slow, and hides locks from upgrades. | Open † | `test_a_plain_build_checks_one_within_a_millisecond` |
| 110 | Large bodies delay a gateway's other guests. | Open | It is listed. |
| 111 | Churn or a shared disk takes the p99 past 25 ms. | Open | It is listed. |
| U29 | A short stall jams every gateway while clients retry. | Open | It is mended in part: `HandshakeQueueTest.AStormsHandshakesLeaveABusyLoopToItsOpenConnections`. Its script failed in the last checks. |
| U30 | A `stop --backup` that is refused leaves the guest answering 503. | Fixed | `test_a_new_callers_token_ends_a_stop`, `test_a_refused_stop_ends_the_hold_of_one_that_was_killed` |
| U31 | At twice a gateway's capacity over TLS nobody is refused, and the p99 is 8.9 s. | Open † | `HandshakeQueueTest.OpenBugTellsEachOfAPatientCrowdPromptlyWhetherItIsServed` |
| U32 | Repairs cost more with each gateway. | Fixed | `Directories.ARepairReachesNoGatewayButTheOwner`. A lost zone is still slow, as row 81. |
| U33 | After several failures, two seats share a zone for a minute. | Fixed | `Zones.AGuestThatHasFoundManyHostsSlowGetsItsThirdZoneBack`. Its script passed. |
| U34 | S3's passing `400 RequestTimeout` is taken as final, and stops an empty archiver's start. | Fixed | `test_a_refill_repeats_a_request_that_has_timed_out` |
| U35 | Replies stay slow for 15 minutes after an overload. | Open † | The tests of rows 76 and 86. A delayed reply now says why in `Server-Timing`. |
| U36 | Churn, sales, grey faults and large states raise the p99. | Open | Most of those loads now [meet their aims](../docs/performance.md#the-tail-with-all-nodes-on-one-disk), but the worst guest's p99 does not always. |
| U37 | A repeat gets 410, and not its reply, after 300,000 keys. | Open | **Not listed.** The guarantees state it as a limit. The repeat is not carried out. |
| U38 | On Go's `Listen`, a blocked transaction gives other clients 502, and a migration holds payments. | Open | **Not listed.** `docs/store.md` states the 502. It was only read. |

## Mends that were not shown to hold

These are not in the counts.

| mend | today | evidence |
| --- | --- | --- |
| `broken-link-leaves-an-archives-rot-unmended` | Fixed | `test_an_archiver_fetches_rotten_pages_again_if_their_host_restarts`. Its script and control passed, once adapted by `--archivers 1`, `--force`, `--accept-loss` and no folder for controllers. |
| `one-host-rolls-a-guest-back`, and its `-alone` | Not shown on real processes | `OneLiar.CannotRollItsGuestBackByANewSession` has the scene as a unit test. This script and the next three speak the frames of format 5, and were not run. |
| `short-log-loses-a-payment` | Not shown on real processes | `sim.withheld-from-a-new-gateway` and `sim.withheld-from-a-new-leader` have the scene, but were not read. What is left is row 11. |
| `one-host-kills-its-gateway` | Not shown on real processes | The three of `OneLiar.IsConvictedOf*` |
| `one-host-pauses-its-guests` | Not shown on real processes | `OneLiar.CannotTakeTheTimeOfAWholeBuildAsAStandbyThatWasReady`. What is left is row 84. |
| `ladder-strands-a-guest` | Open †, as row 76 | A few stalls are fixed: `GatewayFailures.DoNotCostAHighRungAgainAfterAFewStallsOfTwoHosts`. The script passed once, which says little, since it used to pass one run in three. |
| `power-cut-loses-calls` | Limit, as row 19 | The script still fails. All 55,403 calls had a result, and 151 of those were "unknown". |
| The rules `standby-steps-in` and `rotation-fails-nothing` | Not shown | Neither broke in [the last three long checks](the-last-checks-of-0.4.0.md). The second had been a fault of the check. No cause was found in this reading for the first. |
| The rules `comes-down` and `quiet-hardly-waits` | Open | Both broke in one of those three. They are rows 76 and 68, though that run's `comes-down` is not explained. |
| `old_etcd.WithAnUpgradeUnderWay` | Fixed | [The test was right](bugs/upgraded-guest-takes-a-caller-with-no-token.md), and its cases then passed 80 runs of 80. |
| The rolling restart under sanitizers | Not shown | [It was short of CPU](tests-that-failed-on-correct-code.md), and now has two cores reserved. No count of its runs since was found. |
| Rows 78 and 79 | Fixed | See those rows. |
