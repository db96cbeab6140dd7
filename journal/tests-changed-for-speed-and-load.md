# Tests that were changed for speed and load

A model that wrote none of these changes gave the verdicts, from reading the differences since 3d6a0040. It ran none of the tests. New tests, and changes that only follow a new signature, are left out.
[Earlier changes of format 6](tests-changed-for-recovery-and-rest.md) had other readers.

## Weaker without cause

[A later page](tests-changed-for-keys-feed-and-load.md#what-those-pages-called-weaker-without-cause) says what has become of these.

| test | what is no longer checked |
| --- | --- |
| `restore_steps.Records.leave_record`, which sets the scene of that class | It now waits until its payment is archived, as the record that it forges says. That is the right scene. But the old one once showed a gateway's last entries missing from the archive, which was never traced, and no test can show that now. It is [a known issue](../docs/known-issues.md). |

Four more were weaker for a while, and have been mended:

| test | now |
| --- | --- |
| `OpenBugGivesTheNewProgramNoStrangerWhoWasQueued` was of a forced upgrade, and its successor was not. The forced case had been made a limit. | It is back as `OpenBugGivesTheNewProgramNoStrangerThoughItIsForced`, and a known issue. |
| `RequestBatcherTest.NothingIsReadWhileTooManyBytesWaitForTheCore` had no successor. | `ClientThreadsTest.RequestsAreRefusedOnceAStalledCoreHasLeftTooManyBytesUntaken` |
| `AdmissionControlTest.TurningConnectionsAwayPutsTheNextOnesBehindOtherWork` had gone, and its rule had not. | It is back, in `Surcharges`. |
| The scenes of large guests all ordered a first snapshot, so no fault met one that had none. | `a_large_guest_with_no_snapshot_yet_needs_no_standby_and_no_copy` and `LearnersOfALargeNewGuest.*`. No story of random faults has such a guest. |

## Weaker by decision

These were tests of open bugs. The first four are now [stated limits](../docs/guarantees.md#when-too-many-copies-are-destroyed), and so is [the fifth](../docs/upgrades.md#what-a-crash-drops).

| test | in its place |
| --- | --- |
| `sim.open-bug.withheld-from-everybody` | `sim.withheld-from-all-but-the-archive`, with three archivers and `--archive all`. It has 100 seeds, where that had 200. No test shows the loss in the default mode. |
| `TwoSeatsLost.OpenBugLoseNothingToOldCopiesOfTheirDisks` | `ToOldCopiesOfTheirDisksServeOnlyByForceIfAControllerKnewOfMore`, and `reported_losses.Seats.so_it_has_if_both_other_disks_go_back_with_etcd_and_the_gateway_is_lost` |
| `TwoSeatsLostInAVeryLongPause.OpenBugNeedNoForce` | `AskForForceAndLoseNothingByItThatWasParked` |
| `TwoSeatsLostInAVeryLongPause.OpenBugLoseNothingThoughTheGatewayChanged` | `ServeOnlyByForceIfTheGatewayChangedToo`, and `the_archive_has_all_that_was_saved_though_the_gateway_changed` |
| `work_after_a_reply_ends_though_requests_have_filled_the_memory` | `the_status_and_the_log_name_the_charge_whose_work_ran_out_of_memory`, and `DroppedWorkTest.*` |

The others went with a rule that was replaced.

| test | decision | in its place |
| --- | --- | --- |
| `AdmissionControlTest.HoweverLongTheQueueStandsThreeInFourAreServed` | One decision of admission, with a goodput of 80% | `EagerClients.*` demand that goodput and a p99 under 100 ms. No share of a flood is promised. |
| `HalfAreServedEvenIfEachRefusalIsSharedByAPipeline`, `ARefusedConnectionRestsAndWhatItSendsMeanwhileSharesTheRefusal` | The same | `RefusalsThatHaveBeenEarnedLeaveAtOnce`, `OtherRefusalsRestWhileAQueueStandsButNoLongerThanTheLongestRest`. No unit test has a client that pipelines. |
| `TheLastPlacesAreKeptForGuestsThatAreNotFlooded` | The same | Nothing. A port's last places are no longer kept. |
| `IntakeLimit.ARestThatLastsGivesWayToRefusalsUntilTheCoreHasABreak`, and `RequestBatcherTest`'s `NothingIsReadWhileTheCoreStallsAndAllAsSoonAsItIsBack`, `AFewRequestsOfQuietGuestsAreReadWhileTheCoreIsBehind`, `NewConnectionsAreReadDuringARestOnlyUntilAFloodComesByThem` and `WhileTheCoreKeepsFallingBehindLessIsReadForEachTick` | Client threads no longer rest. | `IntakeTest.*` |
| `HandshakeQueueTest.AnEndlessCrowdIsLetInOnlyAsHandshakesAreComputed` | Only addresses that keep giving up are held back. | `OnlyASourceThatKeepsGivingUpIsShutOutUntilHandshakesHaveEarnedMore`, `ACrowdThatDoesNotGiveUpIsNeverShutOut` |
| `Failover.AGatewayThatCannotFollowEtcdLosesItsGuestsOnceThatMatters` | A gateway follows only its own guests. | A repair now ends at the cut gateway, within 200 ms. A deployment takes its guests, within the same 3 s. |
| `Failover.TheRuleHoldsThroughChurnCrashesAndLostAnswers` | A fourth replica follows a lost seat. | It counts keys by each guest's seats, so it no longer shows that all end with three. |
| The stories `key-by-a-crash`, `key-by-a-pause` and `key-by-a-reset` | The same | A fourth seat is no violation there. The open bugs' seed has no spare host, and `sim.key-by-a-crash` demands no key where one is spare. |
| `archive-rots-before-a-stop`, with `--cold` and one archiver | Such a ledger is replaced only by force. | It stops and continues the guest, and no longer replaces it. |

## As strict, or stricter

| test | change |
| --- | --- |
| `AdmissionControlTest`'s `TheQueueThatAStallLeavesBehindRefusesNothing`, `InAStandingQueueJustThoseThatWaitedTooLongAreRefused`, `AGuestIsNotRefusedForAnothersQueue`, `RefusalsEndWithTheQueueAndThenAllIsForgiven` and `AClientThatClosedItsSideIsServedUnlessItHasWaitedLong` | They are `LoadShedderTest`'s, with a wait of 64 ms for 120. |
| `AGuestWithFewRequestsIsNeverRefused`, `AGuestWithFewRequestsGetsNewConnectionsHoweverLongItWaits`, `OnlyAFloodedGuestsNewConnectionsAreTurnedAway` | `AGuestWithFewRequestsIsNeverRefusedAndGetsNewConnections`, `AFloodKeepsItsNewConnectionsUntilItsRefusalsOutlastTheLongestRest` |
| `PassedShares.*`, four, of which one was an open bug | `RelayTest.AnOwnerThatIsBehindRefusesAPassedOnFloodAndNotItsNeighbour`, `IntakeTest.AFloodIsRefusedAndItsNeighbourIsNot` and `AStallRefusesNothingAndLeavesNoLimit` |
| `ClientThreadsTest.AQuietGuestDoesNotWaitForASlowCoreBehindAFlood` | `IntakeTest.AQuietGuestIsTakenPromptlyHoweverLongTheCoreIsBehind`, in exact time and without sockets |
| `HandshakeQueueTest.TheAcceptorGoesOnWhenAllThatWaitedHaveGone` | `NobodyIsShutOutOnceAllThatWaitedHaveGone` |
| `an_old_etcd_takes_no_change_and_no_tenant_until_the_archivers_have_answered` | Stricter: the old token must fail at once, where it waited for that. |
| `MixedFeatures.GiveTheSameBitsOnEveryHost` | Under a sanitizer six shards share the same 60 logs. They skip the check of which paths were reached, which the plain build still makes. |
| `runner.Phases`, two | Unit tests now run beside the clusters. The tests demand that, their idle priority, and that quiet tests come last. |
| `a_guest_that_is_being_restored_is_not_stopped_once_its_archiver_has_failed` | It awaits the new words of its scene. |
| `archive_rot.BrokenFetches` | It samples links more cheaply, and makes them last 400 ms for 100. |
| `seat_down`, `rollbacks` | Helpers have moved. |
| `Timers.OneThatCrashesComesEverMoreSeldomAndKeepsNoOtherWaiting` | It counts the five lines of crashes, and not all lines. |
| `go_undoes_a_crash_though_a_result_came_while_its_handler_yielded` | Stricter: its guest has the default speed again. |
| `acquirer.Redirects` | It is `EachAcquirer`, and covers Rust too. The acquirer's driver now reuses every other token, and its run from Go to Rust calls over HTTP/2. |
| Four of `TlsLimits` | They are `TlsRecords`, and run against both our records and OpenSSL's. |
| `BesideOpenSsl.EachUnderstandsTheOthersRecordsNewKeysAndFarewell` | It turns off the log of keys, so that one end is still OpenSSL's. |
| Three of `standbys`, `LearnersOfALargeGuest.*`, `OneLiar.CannotAloneHaveAStandbyBuiltForItsGuestsWork`, and the promises' guests of 24 to 199 MiB | They order the first snapshot that their scenes need. |
| `ScrubPace.ALongRoundSlowsOnlyBesideABusyLog` | Stricter: 4 MiB/s for 2. |
| `DamageInEtcd.ANewGatewayDoesNotSayThatTheGuestIsUnknown` | Stricter: the gateway must know the guest from the directory. The old assertion follows with that deleted. |
| `StoredSpecs.ANodeThatHearsOfARecordBeforeItsSpecGoesOnAsItWasUntilThatComes`, `UnsoundRecords.*` | Their forged records go to the directory too. |
| `Zones.TwoSeatsShareAZoneOnlyWhileAnotherIsAway` | Stricter: all seats must be back sooner, and nearly together. |
| Four planted bugs, three of `forced` and `begin every repair at once` | The same bugs, in the new text of the code. |
