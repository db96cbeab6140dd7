# Tests that were changed for recovery and for rest

A model that wrote none of these changes gave the verdicts, from reading the differences. It ran none of the tests.
It read the changes that came with the archivers' quorum, the verdict on a continuation, the register and [rest](rest-instead-of-guesses.md). [The other changes of format 6](tests-changed-for-format-6.md) had another reader.
A † marks a verdict that rests on the tests' names and their author's account.

## Weaker without cause

[A later page](tests-changed-for-keys-feed-and-load.md#what-those-pages-called-weaker-without-cause) says what has become of these.

| test | what is no longer checked |
| --- | --- |
| `test_a_go_transaction_that_waits_through_an_overlap_does_not_commit` | Hosts still overlap programs under format 5, during a roll. Only unit tests and recorded logs cover that now. |
| `misspellings` | The verb `salvage` is exempt, so its entry in the history is not checked there. |
| `archive_refills.EmptyDisks` | It awaits "guest till from a3", and no longer that the guest was fetched as a stopped one. |
| `witnesses`: `an_old_etcd_undoes_a_stop_only_by_force` | It accepts either 404 or 503. It still demands force. |
| The story `disks-go-back` | Its operator was made to wait after seeds had failed. It no longer forces a restore beside an absent archiver, which by the rules is a fork. |
| `AnOldCopy.*`, `FormerSeats.*`, `AForcedRecoveryThatNoDiskHeardOf.*`, `ANamesake.*`, two of `Rebuild.OfTwoNamesakes*` † | No unit test replaces them. The cluster suite `witnesses` and the story `going-back` do, more coarsely. |

Three tests that had gone have since been put back, and pass: the two of a job that a request began, and the one of a timer that a request has moved.

## Weaker by decision

| test | decision |
| --- | --- |
| `test_no_payment_is_confirmed_long_after_the_archive_has_fallen_behind` | `archive_quorum.Outages` demands a refusal with its reason, with three archivers. It does not itself bound the time. |
| `the_only_archiver_may_lose_its_disk_while_all_nodes_restart`, `the_original_serves_on_if_the_only_archiver_gives_no_pages`, six of `LedgersSetAside`, two of `open_restore` | The promise needs three archivers. With one, `with_one_archiver_it_needs_force` demands force. |
| `a_stop_is_in_the_copy_when_it_is_answered`, `a_store_that_fails_does_not_forbid_a_stop`, and the open bug beside them | A guest that comes back from the bucket does so only for a review. |
| The open bug of secrets | `test_verdicts.Secrets` demands a refusal, or `--plain`. |
| `used_files.*`, `a_file_is_not_continued_again_on_another_cluster` | A second continuation is a fork. The tests demand 423 and one charge, and `each_stop_gives_one_continuation`. |
| `withdrawn` | It needs three archivers, since controllers have no disk. |
| `unknown_archivers` | A new guest now waits. |
| `a_forced_restore_from_one_archiver_awaits_review` | The restore is refused first. |
| The forced recovery of `seat_down` † | It runs without archivers, where nothing protects against an old copy any more. |
| The tests of overlap in `notifier_cases`, `test_books`, `plain_calls` and `tellers` | Two programs never run at once. A new request is refused while the old program awaits its partner. |
| The tests of tickers and deadlines | `test_an_upgrade_beside_a_ticker_*` replace them. |
| `test_timeouts`, `test_new_settings`, the job amid a save | They need `--discard-memory`. |
| `hoarders`, `sim.full-store` | The filler is bounded and the quota raised. Every booking is still demanded, and the endless job is in `Owing.StopsAJobThatWritesUntilItIsRefused`. |
| The test of a generator | It needs `--restart-on-crash`. Two new tests show that the warning is true. |

## As strict, or stricter

| test | change |
| --- | --- |
| The forced rebuild in `archive.Rebuilds` | It also counts the keys. |
| `archive_witnesses.Rosters`, both | One payment instead of two, still made while an archiver is down. |
| `an_earlier_copy_of_its_own_folder_is_no_witness*`, `former_seats_do_not_serve_*`, `no_stale_ledger_serves*` | They demand as much as those that they replace. |
| `Moves.assert_stop_is_ended_by` | No release by hand. |
| `WrongCalendars.a_continuation_that_starts_late*` | A race is fixed, it demands that nothing is sent first, and a case with a site down is new. |
| `former_sites.*` | The name is kept until it is discarded, and a second failover is tried. |
| The history's count, `an_old_etcd_revives_no_token*`, the lock, queued work, the awaited stored timer, the gatherer | No longer marked as open bugs. |
| `timers-across-restores` | It uses a real final backup. |
| Tests that only gained `--accept-loss`, `--plain`, `--force`, a release, or `archivers=1` † | Their demands are the same. |
