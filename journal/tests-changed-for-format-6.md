# Tests that were changed for format 6

A model that wrote none of these changes gave the verdicts, from reading the differences since 6b688480. It ran none of the tests.
It read the changes that came with the end of formats 3 and 4, the stored data, stored calls, the tenants' fixes and the listening socket. It did not read those of recovery, and those of [rest](rest-instead-of-guesses.md) are its own.
A † marks a verdict that rests on the tests' names and their author's account.

## Weaker without cause

[A later page](tests-changed-for-keys-feed-and-load.md#what-those-pages-called-weaker-without-cause) says what has become of these.

| test | what is no longer checked |
| --- | --- |
| `KeysOfCallers.AHistoryOfTheThirdFormatIsCountedAlikeByAReplicaFromASnapshot`, `OrdinaryKeysThatTheThirdFormatMixedWithUuidsLastTheirLifetime` | `KeyHistory` still reads the mixed runs of format 3. The stored data only repeats keys whose replies are kept, so nothing demands 410 for a key in such a run, or that it lasts its lifetime. A stored backup with a full history would close that. |
| `KeysOfCallers.KeysOfTheThirdFormatAreComparedByItsRule` | The stored data checks replays and tokens. It sends no other credential header, so 422 for another `X-Api-Key` under a key of format 3 is unchecked, though that code stays. |
| The check of a lone large request from a guest with settings of format 3 † | The bug is still listed, and has no test now. |
| `AMinuteAfterSlowDisks.AGuestIsBackOnRungZero` | It demanded rung 0 of one draw. Its successor runs six, and excuses those that owe over 54 bits, as the manual does. That is wider, but the old promise held in only 12 of 16 draws. |
| `promises`, `promises.commerce`, `promises.roll` | Each runs seed 1, where it drew a fresh one. One run is as strict, but CI no longer finds anything new by them. |
| `cluster.migration`: `no_node_of_this_release_joins_the_cluster`, `a_disk_that_missed_the_step` † | Format 2 is no longer tried role by role, nor a disk that has only a log. |

## Weaker by decision

| test | decision |
| --- | --- |
| `Format3Calls.*`, `Format3Timers.*` and the rest of those two files †, `HeldClock.IsIgnoredInTheThirdFormat`, `Keys.InFormat3TheHistory...`, `KeysOfCallers.OnlyAReplyThatSays...`, half of `ASignatureIsNotComparedIfItIsIgnored` and of `UnsavedMemory.NeedsNoLeave...`, one forgery of `Backups.CannotForgeACore...` | Formats 3 and 4 no longer run. |
| `LongWork.IsNotReported...`, `FourSeats.AreRefusedInFormat3`, `StandbysOfFormat3.*`, `Gateways.AGuestThatCallsWaits...`, `UncheckedTokens.ThatComeWithNoPrint...`, `RepliesOfReplicas.KeepTheirBytesInFormat3`, the open bugs of rolls and sites of format 3 † | The same. |
| `RollingUpgradeFromFormat4`, `promises.roll.from-format-4`, the reruns in formats 3 and 4, the golden files of format 4, two tests of `rolls_with_calls` and the refusals in three more | The same. Format 5 takes their place. |
| Eleven of `Listening.*` on looks in a save or a start † | They tested format 3's counting of polls. `UpgradeSteps.*` and `PollingServer.*` have the same shapes of server under the present rules. |
| `Starting.AModuleIsCompressedInEtcd...`, two of `ModulesOfTenants` †, `ModulesOnHosts.OneLeavesEtcd...` † | Modules are no longer in etcd. |
| The step from format 2 to 3 under load † | Both programs are frozen. |
| The two tests that demanded an approval from a dead gateway | Nobody can know it. Their successors demand "unknown" and exactly one charge. |
| `no_order_is_cancelled_and_then_charged_after_a_slip`, `a_request_that_sleeps_is_served_while_a_call_waits_for_the_archive`, `sim.open-bug.outputs-behind-a-result` † | These are limits of plain calls. Each successor demands the true outcome, and that a stored call is spared. |
| `a_request_that_its_key_will_refuse_gets_no_202_in_a_pause` | A 202 still comes in a pause. Its successor demands the warning, the later refusal and one payment. |
| `the_last_bit_of_math`, `an_errors_stack_is_its_own` | ECMAScript leaves both open. The first now allows two units in the last place, and none for exact functions. |
| `OutputVote.OpenBugPassesNothingThatTwoOfFourSeatsGetWrongAlike` | Two faults are beyond the promise. Its successor demands that one alone passes nothing. |
| Four of `AnUpgradeWithAToken`, `ALongUpgradeWithAToken.RefusesNoneOfThoseWhoWaitedAsABurst`, `Upgrading.IsNoSuccessIfTheToken...` | An upgrade changes no token, so nobody waits on its outcome. |
| The acquirer's check of replies | It accepts a 202 for a payment whose issuer is late, as `Tercet-Await` gives. |

## As strict, or stricter

| test | why |
| --- | --- |
| `test_upgraded_tokens.py` | It demands 401 before the takeover too. It no longer kills the controller, which has no part in the token's change by then. |
| `AnUpgradeWithAToken.ThatCannotBegin...`, `odd_dates_are_read_alike`, `a_guest_that_failed_at_a_webhook_gets_it_again` | They were expected to fail, and now must pass. The dates have nine more texts. |
| `RollingUpgrade`, `CallingGuests`, `SettingsHalfway`, `four_replicas.Rolling` | They go from format 5 to 6. The last two demand more: memory kept, and four seats after each step. |
| `Halts.*` | Four were renamed. One makes its guest's pace a minute and not 20 s, which only keeps its request unanswered for certain. |
| `TwoSeatsLostWithNoSpareLog.*`, `TwoSeatsLostButForOneLog.*`, two of `DurableLogTest` | The same assertions, in a scene that today's format can reach. |
| `RestoreScenes` | Its late order is due after 5.1 s and not an hour, and still after the restore. |
| `SiblingCallsTest.AnInheritedCallIsDated...` | The refusal has moved to the callee, where `keys_test.cpp` tries it. No one test has both halves. |
| `Starting.AHostGetsALargeModuleOnlyIfItMatchesItsHash` | `ModulesOnHosts.ASilentSeatAndALyingSeat...` gives a host a false module. |
| `KeysOfCallers.OfASignatureOnlyTheSigner...`, `ASignerIsAScope` | They use random keys, since the present format compares the whole signature under others. |
| `Backups.GiveAWaitingRequestOtherRandomBytes...`, `HeldClock.DoesNotStandForAWebhook`, `Listening.ASkipAmid...` | Each keeps its half for format 5. |
| `admission_control_test.cpp` | It lost two assertions with `is_crowded` itself. `accept_queue_test.cpp` tests what replaced that, on a real socket too. |
| Unit tests that the thread sanitizer skips | In the plain build each such program aborts if it starts a thread, so nothing that could race is skipped. |
| The sanitized rolling restart | It only has two cores reserved. |

## Changed after that reading

The last three have since had [a second reader](tests-changed-for-keys-feed-and-load.md#rows-of-earlier-pages-that-had-no-second-reader). The first two have had none.

| test | change | why |
| --- | --- | --- |
| `test_go_undoes_a_crash_though_a_result_came_while_its_handler_yielded` | `--mips=100`, with the same assertions. **Its workload is lighter.** | At the default speed it failed every run on a loaded machine, as did both runs of 0.3.0's code: the handler never ended. Alone, with no call open, it takes 1.56 s for 1.5 s of its clock. At 250 it passed 3 of 4 runs, and at 100 all 8. The hang is now a known issue, and is not traced. |
| `test_an_old_etcd_takes_no_change_and_no_tenant_until_the_archivers_have_answered` | It waits until only the fresh token works. **That is weaker.** | Once, the withdrawn token still worked when `tercet up` had returned. That bug [has been fixed](one-register.md#three-races-that-only-a-whole-ci-run-showed), and the strict assertion is back. |
| `test_a_running_guest_takes_up_the_deadline_that_its_cluster_measures` | It first puts the guest in debt. | See [that entry](tests-that-failed-on-correct-code.md). |
| `Listening.AnUpgradeWaitsForAJobThatLooksAtItsSockets` | A server that never blocks is refused its upgrade. | Only format 3 upgraded it. |
| `Overlap.*`, `Outbox.AnAttemptThatWasOpenAtABackupIsMadeAgainUnderItsKey` | They name their format. | They relied on settings of format 4 running in that format. |
