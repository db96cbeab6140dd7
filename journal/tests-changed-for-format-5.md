# Tests that were changed for format 5

A model that wrote none of these changes read every removed or changed line of `tests` and `cmake` since 7e8ce1c3, but for the golden files of bytes. The verdicts are its own, from reading. Edits that only follow a renamed function or a new signature are left out.

## Less strict

| test | change | verdict |
| --- | --- | --- |
| `OneHostsBits.OncePaidOffLetTwoSlowDisksMoveTheMedianAgain` | It fails in format 5, where a new message shifts the draws, and is skipped there. Its replacement excuses one round that ran up 16 bits, and allows 13 good rounds for over 50 late medians, not 10. But each needs four, not one. | Acceptable, though not as strict in every way. A median that stayed put after a paid debt would still fail it in the second round. Its author saw the old test fail for 5 seeds of 12 without that message. The figure of four comes from the runs, and not from a rule. |
| `NoRoom.TimersThatFailBackOffAndLetALaterOnePurge` | A file first takes 11 blocks, since commits [no longer leave 12](bugs/full-store-charges-without-end.md). Its checks are the same. | Another model read this one, and accepts it: the test is new, and the fill only sets its scene. Its author tried 20 fills: at 9 the timers all succeed, so that there is no back-off to see. The test that follows it has that case. |
| `test_local_time_follows_tz` | An unknown zone must give UTC and a line in the log, where it had to stop the start. | Another model read this one: less strict, and rightly. The test is new, and its refusal [broke programs that ran on 0.2.0](bugs/go-ignores-its-time-zone.md). Native Go gives UTC too. The check of a known zone is the same, and both the time and the log's line are demanded. |
| Five tests of `stranded_test.cpp` | They run in format 4 at most. | They stranded their gateway by K2, which format 5 mends. There, only the tests of a very long pause still have a stranded one. |
| Two of `cluster.forks`, and `_review` in `tests/promises` | They use a later key or `--accept-keys`, where they demanded that a fresh UUIDv7 be served right after `--release`. | That demand was [the bug](bugs/fast-clients-repeat-charges-after-a-restore.md). `ForkedBackups` checks both sides of the five minutes. But the promise check no longer runs a plain `--release`. |
| `Credentials.AnHonestRetryMayChangeAllElse` | The retry changes a nonce, and no longer a signature. | Narrower by [design](bugs/unsigned-repeat-gets-a-signers-reply.md). `KeysOfCallers` has the signatures. |
| `test_sqlite` of `languages.ledgers` | It deploys with `--restart-on-crash`. | Needed by [design](bugs/log-file-lets-an-upgrade-empty-a-ledger.md). A crash there would now restart the guest, where it would have held it. |
| Upgrades in `languages.tellers`, `checkouts` and `ledgers`, `cluster.manifest`, `cluster.large_ledgers` and `tests/promises` | They give `--discard-memory`. | Another model read this one and the next two. Needed by [design](bugs/a-key-lets-an-upgrade-empty-a-ledger.md). They would miss a needless refusal, but their checks of the books are the same. Some first had `--restart-on-crash`, which would have hidden a crash. |
| Two tests of `Commits` in `cluster.restore_steps` | None, but hosts now have the state before the archiver is killed. | By its author's word their scene is easier, since the system has closed that window. `cluster.restore_sources` has the earlier one. |
| `test_only_a_secret_that_is_there_can_be_unset` | It no longer unsets a certificate of a guest that has none. | Acceptable: the test is new, and an older one demands that this succeed. It now tries no misspelt certificate. |
| The golden files | They hold format 5 in place of 4. | For a while no file pinned format 4's bytes. `tests/golden/format4` now does. |
| Every fault test whose load is `tercet bench` | No line of theirs changed, but the load now [budgets its retries](bugs/bench-keeps-its-own-storm-going.md). | A third model read this one and the next five. **Less strict**: in a long pause the cluster gets fewer repeats, and a try may wait longer. That is a change of workload, and it followed failing runs. It is justified only because the bench's storm was a listed bug already. No fault test now has clients that retry with no budget, and K44 has no expected failure. |
| The sanitized `UnderLoad` and `Mixed` tests | They run in the quiet phase. | Their limits and loads are the same, but the scene is **easier**: the sanitizers no longer see these faults on a starved machine. Justified, since a fixed rate in real time lets the machine decide. |
| `test_only_its_tenant_and_the_operator_may…` | Garbage under a ticket gets 403, and not 400. | Justified, as no ticket is unbound now. Slightly less strict: it still tells a good ticket from a foreign one, but no longer shows that an order which does not decode gets 400. |
| `ClusterTest.close` | Partners answer their held calls before `tercet down`. | No assertion changed, and it spares a minute. But tests no longer end, in passing, with a stop amid open calls. |
| Two overlaps of `teller-go` | Their lock is a channel, and not a mutex. | Their checks are the same, but **the workload changed so that they still pass**. With a mutex the program no longer overlaps, which is weaker than P94, and prevents a double charge. Two new tests demand both sides of that. |
| K14's open test | It now needs a pause. | That was for a mend of the idle case, which was undone. A fourth model read it again: it still shows the bug, but **no test shows the idle case**, so a mend for pauses alone would pass. |
| `…DoNotCostAHighRungAgainAfterStallsOfTwoHosts` | It is two tests. A plain one has its five stalls, and the open one has twelve. | The third model read this too. The plain one is **less strict** than the original: it waits for rung 0 between stalls, but does not demand it. So the original is not yet back. The open one keeps both demands. |
| K49's open test | Its host ignores both gateways. Its old scene is a plain test. | The fourth model read this one and those below. The plain test is **less strict** than the old demand of service in 8 s: it allows 20 s for the move, and then waits for the reply. It still tells the mend's 3 s from 31, and now checks the ledger. The open one keeps the 8 s. |
| `EndlessJob.HoldsUpNoUpgrade…` | Its job begins at the start, and not by a request. | **The workload changed so that it still passes.** An endless chain that a request began in C now holds an upgrade up to its limit. That is [by design](work-that-an-upgrade-cannot-see.md), and the changelog has it. The new test of that case has a chain of 20, and no endless one. |
| The open test of a large ledger's only archiver | `cluster.replaced_ledgers` demands the original with every payment, where it demanded that the restore succeed. | Right, since P105 promises that, and stricter about the books. But its hosts get room for two ledgers. The other case is still expected to fail. |
| The simulated key attacks | Their receiver rests every 6 ms. Seeds and limits are the same. | **The workload changed after `sim.key-through-two-hosts` failed**, and was tuned twice until it got its key. The direction is right: an attack that [the new wait](bugs/few-reports-slow-a-guest-for-an-hour.md) deafens would pass the bound's tests for nothing. But these receivers now avoid that wait, so **none attacks it**. The attack on real processes [now rests too](bugs/real-key-attack-met-the-wait-for-long-work.md). |
| The `same-slips` stories | Of a notice of long work, only the time is compared. A small charge within such work now counts as a debt. | **Less strict**, and it followed failing runs. The first has been **restored**, since a notice [no longer names an input](bugs/dear-queue-refuses-and-reorders.md). By the second, comparisons can end sooner. That is consistent with the bound, since the charge is counted, but the same slips no longer suffice for the same outputs. |

Also, `promises.roll` started only from format 3. `promises.roll.from-format-4` now starts from 0.2.0.

## Replaced, because they asserted a bug

| test | it now demands | verdict |
| --- | --- | --- |
| `DamageInEtcd.OnlyAStopFreesTheNameEvenWithNoSoundReplicaConfig` | That a plain stop be refused, and the rest after a forced one | Stricter |
| `Gateways.AGuestThatCallsWaitsRatherThanGoToOneThatRepeatsCalls` | No gateway, until a new one is up | Stricter |
| `Listening.ResultsThatNobodyWaitsForAreKept…` | All results in format 5, and the old limit before it | Stricter |
| `PaymentsSettings.DropsTheOldestPaymentAndReleasesItsMoney` | The balance, as well as what is held | Stricter |
| `test_a_handler_that_fails_costs_its_request_and_says_why` | 502 and its body, where it checked only a body | Stricter |
| `ForkedBackups.RefuseOnlyUnknownKeysThatTheOriginalMayHaveTaken` | 423 at five minutes, and service 1 ms later | As strict in format 5. Format 4 has its old demand again. |
| `test_a_call_that_is_open_at_a_move_gets_its_true_409_and_is_sent_once` | The same 409 and one sending, but as no decline | As strict |
| `AForcedRecoveryThatNoDiskHeardOf.SuspendsTheGuestIfAFollowerRemembers…` | In two tests: a refusal if that follower was up, and a suspension if it comes later | As strict |
| The fixture `ANamesake` | The same, after an empty rebuild | As strict |
| `test_the_operator_can_give_such_a_gateway_its_guest_back` | That this move be refused, and no call repeated | A third model read this one and the next two. Stricter: that move was K20. But an operator has lost a way out of the wait. |
| `AnUpgradeWithAToken` | 401 for 503, and three more cases | Stricter |
| `FinishingProgram.KeepsASecretThatItsSuccessorLacks` | An overlap, in which the old program reads that secret | Stricter: the old test never read it. |

## Otherwise changed

| test | change | verdict |
| --- | --- | --- |
| `RollingUpgrade` | It also runs from format 4, rolls the archiver, and skips `a1` in the status's list of old nodes. | As strict. The list must now name an old archiver too. |
| `sim.new-format`, and the unit tests in older formats | For a while they had 50 seeds from format 3, and no run in format 4. Now each format has 100 seeds and a run. | Stricter |
| The simulator's `Custody` | It counts the machines' own zones. | Stricter |
| `SeatModel` | It also has mates among three seats, and two pairs. | Stricter |
| `cluster.access`, `cluster.rotation`, `cluster.withdrawn` | More fields and words in exact checks | As strict, or stricter |
| `wpt.toml` | The excuse for `duplex` is gone, and `stalledBody` gives it. | Stricter |
| `clerk.c` | It frees a key in the words of both formats. | As strict |
| `ALargeResponseWaitsUnreadUntilThereIsRoomForIt` | Room comes in steps, of which it holds the first. | As strict |
| `ops.openapi` | It validates no body where none is sent and the description calls it optional. | As strict |
| Expected failures of mended bugs | They are plain tests. | Stricter. But the draws have shifted, so the seed of `sim.learner-at-an-undone-upgrade` may no longer tell its story. |
| `SmallBackups` | A mend of K60 needed a forgery of 270 MiB, for 60. That mend was undone. | As at 7e8ce1c3 |
| `OperatorsRace`, of three revocations | It no longer awaits a revoked host's exit. The test is new. | Its assertion is the same. |
| `NoRoomInTheOutbox` | It tries eight fills, since one passed without the mend. The test is new. | Stricter |
| `BrokenFetches`, of a host that restarts | It goes on watching connections during the restart. The test is new. | Another model read this one: its assertions are the same. |
| `tests/s3/seaweed.py` | It keeps the store's ports bound while that starts. | Another model read this one and those below: as strict. No check, limit or wait changed. |
| Two open tests of `StoppedGuests` | They are plain tests in `cluster.archive_refills`. The first waits until the status stops saying `refilling`, and not for two catalogs. | As strict. It gives the system as long as it asks for, as `tercet roll` does, and now checks the payments too. |
| The open test of `CopiesInS3` | Its scene is a plain test, `Stops`. The open one has S3 fail. | Stricter |
| Two open tests of `cluster.open_restore` | Their scenes are plain tests in `cluster.fork_jobs` and `cluster.moves`. The open ones have a job that dawdles, and a copied file. | Stricter |
| `test_a_key_outlives_restarts_and_a_restore…` | It makes a second final backup for its second cluster. | As strict. It had relied on K22, and its checks are the same. |
| Three tests of damaged archives | They damage two places, since parity mends one. | As strict. Their checks are the same, and a new test demands that one place be mended. |
| `cluster.open_gateway`, `SmallBackups`' open test, and that of a store's one key | They are plain tests: `cluster.kinds_of_keys`, `HoldAllThatAPauseCanParkAndAreCountedForIt` and `LedgerInMemory`. | Stricter. The last demands a refusal where it demanded the bug. |
| The open test of unmarked work | It uses `time.AfterFunc`, since a sleeping goroutine is now awaited. | Stricter, with the new plain test |
| The open test of a deployment before a rebuild | It is a plain test in `cluster.witnesses`, which first awaits the hosts' exits. | Stricter than an expected failure, but its scene is narrower. A deployment before any host has tried to join is still a known issue. |
| `sim.rival-commands` | Half of its seeds have a retention, and end with forks. `check_fork` skips the checker's own questions. | Stricter. At first that halved the seeds with the default retention, so it now has twice as many. |
| `StandingWaits` | Deleted | It went with its mend, which was undone. |
| Two more open tests of `cluster.open_restore` | They are plain tests in `cluster.restore_sources` and `cluster.restore_choices`. The open one has a large ledger. | Stricter |
| `promises.roll` | It restarts the archivers too. | Stricter |
| `ManyCalls`, `LastRoom.HoldsBack…` and `OpenAgainAfterTheirLimitIsLowered` | A tighter ratio, and other scenes. All three are new. | Their checks are as strict, or stricter. |
| `HeldSpans` | It demands each span's kind too. | Stricter |
| `cluster.access`, again | A tenant's fields gain `restored_from`. | As strict: the list is still exact. |
| `teller.js` | Its job and its request wake each other. | Stricter |
| The test of `DearGuest`'s burst | It is expected to fail. | Its mend was undone, and the bug is a known issue again. |
| The new test of `Codec`'s bound | It bounds only messages, and demands that stored data open. | As strict for what a host can send |
| Planted bugs | Their edits follow moved code. | As strict |
| `cluster.access`, once more | A tenant's status gains `site`. | A third model read this one and those below. As strict: the comparison is exact. |
| `cluster.misspellings`, `ops.openapi` | Their tickets name a path. | As strict. `cluster.copying_files` demands 400 for none. |
| `PublicNames`, `PublicResolver` | They ask for more names. | As strict: the limits grew, and each is still exceeded. |
| `sim.rival-commands`, again | It no longer falls back on a file. | Stricter |
| The open tests of K21, `AfterFunc` and a fifth call | They are plain tests. | Stricter. The last has ten chains of unmarked work, where it had one. |
| `TheOwnerHoldsPassedBytesToTheGuestsAllowance` | The 429 must come between 9 and 11 s. | A fourth model read this one and those below. Stricter: P62 promises that wait. Still nothing may be submitted. |
| `HasItsFourLinksHoweverManyCallsItsRequestMade` | Its guest has a ticker. | As strict. Without one, the count would no longer apply. |
| `AClientThatAwaitsA202` | Deleted | It was new, and went with [its mend](bugs/a-202-hid-a-refused-key.md), which was undone. The bug is a known issue in full again. |
| `test_a_guest_beyond_a_lowered_quota_can_be_replaced_but_not_copied` | Deleted | Right: it was new, contradicted an older test that is unchanged, and went with [its mend](bugs/lowered-quota-strands-a-tenants-move.md). What is left of the bug is a known issue, with no expected failure. |
| The open test of `FullDisks` | It is a plain test in `cluster.full_archivers`. | Stricter: a refused stop no longer passes, and it checks the payments. |
| Three tests of a gateway that stays | They have five hosts, and a second guest that must be served. | Stricter |
| `ArchiveBatches` | Its guest has the tested format, where it always had format 4. | As strict there. In format 3 it expects K138, which is a known issue. |
| The test of Go's `io.ReadAll` | It moved to `languages.servers`. It is new. | Stricter. For a while it checked only a length. It has its checksum again, and two more sizes. |
| `test_an_upgrade_waits_for_after_func…` | Its guest uses `tercet.Serve`, and not `http.Serve`. It is new. | Its checks are the same, and by its author's word it passes either way. The test of a moved timer has `http.Serve`, but tries no deadline. |

## Files that those readings did not name

A fifth model read each change to an existing case or helper in these.

| file | change | verdict |
| --- | --- | --- |
| `test_rolling_upgrade.py` | It dropped `a1` from the status before comparing. | Was less strict. **Restored**: the list must be exact, with the archiver. |
| `backup_test.cpp` | `ForkedBackups` no longer tried a key of just after the restore. | Was less strict. **Restored** before format 5. In 5 that demand was the bug. |
| `backup_test.cpp` | `SmallBackups`' open test is plain, and first adds the room that its file lacks. | The scene changed with [the mend](bugs/small-guests-backup-is-refused.md). It demands that the room is counted, but not that a controller adds it. |
| `retry_test.cpp` | `JoinedRetry` named format 5 in every run. | Was less strict, since what counts as a refusal goes by the format. **Restored**: it has the tested one. |
| `archived_calls_test.cpp` | In format 3 a large request may take over 50 ms (K138). | It had no upper limit there. It now has 300 ms. |
| `keys_test.cpp` | An honest retry changes a nonce, and no signature. | **Less strict**, by design: see above. |
| `promises/payments.py` | `--accept-keys` for `--release` | **Less strict**, as above. Not restored: the episode would wait five minutes. |
| `shoppers.cpp` | `check_fork` and `repeat_all` skip orders with `only_of`. | As strict for clients' orders. Only the checker's own questions have that, and they are for a guest that may be gone. |
| `custody.cpp` | It demands two real zones too. | Stricter. It now counts mates by the product's own function, but the zones by the machines'. |
| `listen_test.cpp`, `payments_test.cpp` | All results in format 5, and the balance of a dropped payment | Stricter. Both asserted a bug. |
| `seat_model_test.cpp` | More zonings | Stricter: every old one is among them. |
| `fleet_stories.cpp` | The costs of CPU have a factor. | As strict with 1, and 2 is K125 put back. |
| `stories.cpp`, `upgrades_story.cpp`, `tested_format.h` | Each older format is run. `key-far-under-the-strain-briefly` is deleted. | Stricter. The whole hour runs in its place. |
| `outbound_caller_test.cpp`, `outbound_calls_test.cpp`, `sibling_calls_test.cpp` | Room is asked for by size, and released by a call's number. | As strict: no assertion changed. |
| `test_destructive_commands.py`, `restores_story.cpp` | A helper is shared. | As strict |
| `replica/driver.cpp`, `bookkeeper.c` | New helpers, routes and answers | As strict. The old routes do what they did. |
| `planted/bugs.toml` | Three edits follow their code, and five are new. | As strict: each plants the same fault. |
| The gateway's `overload_test.cpp` | `DearGuest.IsGivenOnlyWhatComesBefore…` is deleted. | **Less strict**, but it was new, and went with [its mend](bugs/dear-queue-refuses-and-reorders.md). That burst is still expected to fail. |
| `test_open_operator.py` | The test of strangers whom an upgrade holds is plain, in `cluster.upgraded_tokens`. | Stricter |
| `test_replaced_ledgers.py` | It awaits the successor's config on any host, and not on `h1`. | As strict: the cut comes no later, and no check changed. |

## The last changes

A sixth model, which wrote none of them, read each change since fbfef247 to an existing test, or to what one uses.

| test | change | verdict |
| --- | --- | --- |
| `test_no_stranger_whom_an_upgrade_holds_reaches_the_program_that_has_a_token` | It is plain, and demands 401 for the held request. | Stricter. The scene is the same. |
| `AnUpgradeWithAToken.LetsNoOtherCallerInOnceItHasTakenOver` | Its `upgrade()` is split in two. | As strict |
| `DearGuest.IsGivenOnlyWhatComesBeforeItsFirstRequestHasProvedDear` | Deleted | **Less strict**, and right: it tested only [a bound that is gone](bugs/dear-queue-refuses-and-reorders.md). The expected failure of the same burst is unchanged. |
| `ReplacedLedgers`, and the open test that shares `begin_replacement` | The cut awaits the successor's config on any host. It has three more options. | As strict. Their defaults give the old scene. |
| `DataAtRest` | `holders` is a function. | As strict |
| `test_clients_of_a_guest_that_is_held_for_its_stop_are_told_so`, `ops.openapi`, `ServerTest.BadRequestsAreToldWhatIsWrongAfterTheGoodOnesAreAnswered` | One more case or assertion each | Stricter |
| `RollingUpgrade` | The list of old nodes must name the archiver. | Stricter |
| `ForkedBackups.RefuseOnlyUnknownKeysThatTheOriginalMayHaveTaken` | Before format 5, a key of just after the restore is served. | Stricter |
| `JoinedRetry` | It has the tested format. | Stricter: format 5 still has its run. |
| `ArchiveBatches.WaitForTheirPeriodUnlessTheyHave512KiB` | An upper limit of 300 ms | Stricter |
| `OutgrownReserveOfCallers`, `LastRoom` | `bookkeeper.c` books a GET's body too, and can make a second GET. | As strict: the old cases have an empty body, and one GET. |
| The tests of `jobber.c` and `teller-go` | New routes | As strict. Any other new behaviour needs a variable that no old case sets. |
| `MeteredOverload` | Its fake seats never report an incomplete step. | As strict: no check changed. So it does not meet the gate's new tries of silent steps, which `sim.key-in-silent-steps` does. |
| `sim.key-through-two-hosts` | 256 bits, for 128. It may run for 3,000 s. | Stricter. The simulated hour is the same. |
| `sim.key-through-one-host` | Its attack would go on beyond 128 bits. | As strict |
| `sim.same-slips-with-a-straggler`, `sim.same-slips-with-a-seat-down` | All kinds of slip together have the narrow bound. | Stricter. The other three stories are as they were. |
| Every story that compares two runs | A notice of long work is compared whole. | Stricter |
| The simulated key attacks | Their rests come from `rests_for()`. | As strict: the count of misses is the same. |
| `AwaitedTimer`'s five tests | Deleted | Right: they came and went with [a mend that was undone](bugs/giving-an-old-program-timers.md). |
| `test_charged_requests_that_await_a_stored_timer_are_answered_in_an_overlap` | It is expected to fail, and sends each request once. | The scene and the demand are the same. The bug is a known issue again. |
| `AnUpgradeWithAToken.OpenBugThatCannotBeginKeepsNobodyWaitingAtANewGateway` | It is expected to fail. | Likewise |
| `AnUpgradeWithAToken.ThatFailsServesThoseWhoWaitedWithTheFormerOne` | It is skipped in format 3, where it failed. | Acceptable: it is new, and needs a refusal that this format does not make. No test has a failed upgrade with a token there. |
| The forgery `two_inputs_get_one_seq` | It copies a number that a client saw, and not 1. | As strict: the same rule must catch it. [The old one was wrong](bugs/a-forgery-that-no-client-could-see.md). |
| `Trials.PredictTheSlipsThatASlowHostThenCauses` | It pays off the meter's debt after each hiccup. | **Its timing changed after a failing run.** Its exact counts are the same, and it is about the prediction, which assumes no wait. But it no longer shows that five hiccups leave a quiet guest with none. That is [a cost of a mend](bugs/silent-steps-were-not-counted.md). |
| `sim.key-by-the-prices` | Its attacker expects the higher prices. Its seed and limits are the same. | **The workload changed after fresh seeds failed.** That is right for an attack that must keep step with the meter. But it now gets at most 109 bits where about 120 could be had, so it is a **less sharp** check of the limit of 128. |

## The replacements of weakened tests

The sixth model also compared [these](tests-that-0.2.0-weakened.md#replaced-because-the-old-test-was-wrong) with the tests that they replace.

| row | test | verdict |
| --- | --- | --- |
| K127 | `sim.key-in-a-rush`, `sim.key-in-a-long-rush`, `sim.key-in-a-rush-of-three` | The old test was wrong: it demanded a leak, which the meter has since slowed. **No one of the three is as strict.** Each gives up one of 256 bits, five minutes and two hosts. Together they still fail an attack that is deaf, slow or short of a whole key. The first two run one seed, as the old one did. |
| K131 | `ReleaseGate.DoublesItsHoldToTheTickForEachSlipThatSoonFollows` | Stricter about lengths, which it bounds from both sides. It has only the gate, and no real gateway. |
| K131 | `ReleaseGate.HoldsAChargedSlipForFourSecondsJustIfOver16BitsAreOwed` | Any threshold from 4 to 20 bits passed it. **Tightened**: it also tries 15.5 and 16.5. |
| K135 | `AScheduledProbe.HasItsMedianMovedByMuchOfTheDelayOfTwoHosts` | The delay, the 200 ms of requests and the least shift are the episode's. But a late median from before the fault would have counted. **Restored**: the count must rise. It reads the gateway's decisions, where the long check reads the guest's clock. |
| K143 | `Overload.ASlowdownThatIsTooBriefForACutIsSoonOver` | As strict, beside the test of 1,200 ms, which demands the cut. Both have the old checks of what follows. |
| K143 | `site_destroyed` in `tests/promises` | As strict, but for one named refusal of one guest, in the episodes of a move. |
| K143 | The failed streams of `guest.js` | Seven cases are left. That Node gives the eighth whole was not run again. |

## Sentences that might weaken a promise

A model that wrote none of these compared each with 7e8ce1c3.

| page | words | verdict |
| --- | --- | --- |
| guarantees.md, 9 | A node "must have heard of a change or a stop" | No weaker. The old limit had every change, and a stop "while two of its hosts were away" besides, whoever had heard of it. An archiver now counts too, and the case is a known issue. |
| promises.md | "The results are for format 5" | No promise is weaker, for guarantees.md has no such condition. But it could be read as one, and *Held* says nothing of a roll. The page now says that the promises are made for every format. |
| guarantees.md, upgrades | With a new token, "callers are refused meanwhile" | **Weaker** than P55, that an upgrade refuses no request. It is the price of [a mend](bugs/upgraded-guest-takes-a-caller-with-no-token.md) of something worse. It has been mended since, and those words are gone. |
| guest-interface.md | A caller's clock is slow under every hold | **Weaker** than P15. It was undone with its mend. |
| manifest.md | An upgrade turns off an `overlap` that the manifest leaves out | **Weaker** than P130, by design, since [keeping it charged twice](bugs/removed-overlap-stays-and-charges-twice.md). The changelog has it. |
| upgrades.md | An upgrade that removes a secret does not overlap | **Weaker** than P94. It has been mended since. |
| archive.md | An open call is sent again within 45 and ten minutes, not any hour | No weaker: that hour was a most. |
| upgrades.md, archive.md | Calls that follow timeouts count as one chain. No old folder goes back after a lost etcd. | Both describe bugs, which stay known issues. |
| archive.md | A guest comes back if S3 takes over 10 s to get its stop | Stronger than before, and still a known issue |
| languages.md | Without the overlay, a program no longer "gives the same answers" | A fourth model read this one and those below, and each is now a known issue. **Weaker** than P125. |
| upgrades.md | A program finishes first if it is exclusive, or loses an origin or a certificate. A request that awaits a stored timer gets 502. | **Weaker** than P94. Finishing first prevents double charges and failed captures. The 502 is an old bug. |
| upgrades.md | A full guest's restart gives up unmarked work after 120 s | It keeps P90, at the cost of accepted work. |
| store.md | No room is foreseen for a large receipt that a later GET brings | **Weaker** than P75. It is an old bug. |
| archive.md | An `--until` that fails five times gives the latest state. A large ledger's original is not kept where hosts lack the room. | **Weaker** than P105. The first used to hang, and the second was never kept. |
| archive.md | An archiver counts as down for a tenant that has filled its room | **Weaker** than P103 for that tenant. It used to stop for all. |
| schedule.md | After a charge, long computations wait until the debt is paid | **Weaker** than P16, though milder than the bug |
| operations.md | If nobody takes them, guests with calls get no requests while a gateway stays | **Weaker** than P55. That gateway used to be gone by then. |
| passing-on.md | 429 once 96 MiB wait, and at once for a sibling | **Weaker** than P62. All passed-on uploads used to get it at once. |
| idempotency.md | A UUID after a label, or in `Webhook-Id`, excuses a signature | It widens the known breach of P36. |
| placement.md | A guest with all seats in one zone of three takes no request | It keeps P30, by a refusal that 0.2.0 did not have. |

## Outside scripts that no longer pass

| script | exit | why | its scene is kept by |
| --- | --- | --- | --- |
| `retry-after-is-answered-for-ever` | 1 | Its guest frees a key by `no-store`. | `cluster.keys` |
| `tenant-is-told-to-stop-its-guest` | 2 | It waits for format 4. A copy that waits for 5 exits 0. | `cluster.true_words` |
| `overlap-waits-for-a-long-report` | 1 | It relies on the template's `overlap`. A copy that deploys with `--overlap` exits 0. | `languages.tellers` |
| `old-program-keeps-a-replaced-secret`, `old-rust-program-eats-new-timers` | 2 | The same. Copies exit 0 with `overlap = true`, as 0.2.0 wrote it. | `languages.tellers`, `DrainingProgram.LeavesEveryTimerToTheNewOne` |
| `waiting-go-transaction-loses-deposits` | 2 | Even with `overlap` its upgrade is refused, since a mutex is held across a call. 0.2.0 promised that overlap (P94), so this is a known issue, and [the price of a mend](locks-and-jobs-in-an-overlap.md). | `test_a_go_transaction_that_waits_for_a_mutex_loses_nothing_to_an_upgrade`. The test before it overlaps, by a lock that is not seen. |
