tercet_unit_test(replica tercet::cluster::api tercet::guest::replica wasm_kit nlohmann_json::nlohmann_json)
tercet_guest(puppet puppet.c)
tercet_guest(bookkeeper bookkeeper.c)
tercet_guest(cashier cashier.c)
tercet_guest(planner planner.c)
tercet_guest(server server.c)
tercet_guest(storekeeper storekeeper.c)
add_dependencies(replica_test guests example_guests bookkeeper_wasm cashier_wasm planner_wasm puppet_wasm
                 server_wasm storekeeper_wasm)
target_compile_definitions(replica_test PRIVATE BUILD_FOLDER="${PROJECT_BINARY_DIR}"
                           KEPT_BACKUP="${PROJECT_SOURCE_DIR}/tests/golden/probe.backup")
tercet_guest(signaller server.c FLAGS -DSIGNALS)
add_dependencies(replica_test signaller_wasm)

# These cases assert what only an earlier format does.
tercet_test_in_newest_format(replica 4
  # A held guest refuses requests, which it now keeps.
  Crash.HoldsAGuestThatHasRepliedOrCalledOrWasOnAResult
  Halt.LeavesNoRequestUnansweredAndKeepsTheKeys
  PaymentsSettings.ExitsOnABadOneAndSaysWhich
  RatesInRust.LogsItsPanic
  # The limit is 256 calls.
  Calls.AreCheckedAndLimited
  Listening.ResultsThatNobodyWaitsForAreKeptUpToALimit
  # A repeat may have any other header, and a key may be forgotten within its lifetime.
  Keys.ARepeatGetsTheFirstReplyAndNeverReachesTheGuest
  Keys.TheHistoryHasTheLastSoManyAndNoStranger
  Keys.WithoutTheirRepliesOutliveCrashesUpgradesAndSnapshots
  # No reply is withheld, and none may have Idempotent-Replayed.
  */IsHeldIfItAnswersAfterItReads
  Replies.CannotBreakOrReframeTheMessage
  # A server that only polls is upgraded without --done-at.
  Styles/AnyServer.GoesOnAfterABackupAndAnUpgrade/4)
