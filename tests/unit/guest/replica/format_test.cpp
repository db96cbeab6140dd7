

#include "common/model/caller_identity.h"
#include "common/model/format3_checked_key.h"
#include "common/model/known_token.h"
#include "guest/replica/engine_state.h"
#include "guest/replica/state_export.h"
#include "unit/guest/replica/driver.h"
#include "unit/guest/replica/format2_guest.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

GuestSpec spec_of(Format format) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  return spec;
}

uint64_t cost_of_a_draw(Driver& driver) {
  driver.ask({"/random"});  // Its first is colder.
  const uint64_t before = driver.replica().instructions();
  driver.ask({"/random"});
  return driver.replica().instructions() - before;
}

// Like one that was deployed in that format, and has had no upgrade since.
Driver with_settings_of(Format format) {
  Driver driver("puppet");
  EXPECT_EQ(driver.upgrade(spec_of(format)), "");
  driver.restore();
  return driver;
}

TEST(Format, NoGuestBeginsInOneThatNoLongerRuns) {
  const auto replica = Replica::start(program_named("puppet"), spec_of(Format::kFourth));
  ASSERT_FALSE(replica);
  EXPECT_EQ(replica.error().message, "its state is of format 4, which this release does not run");
}

TEST(Format, AStateWithTheThirdFormatsSeedsOrUpgradeIsRefused) {
  const auto refusal_with = [](const std::function<void(EngineState&)>& edit) {
    Driver driver("puppet");
    EngineState state = decode<EngineState>(driver.replica().snapshot().delta.core).value();
    edit(state);
    const Result<> runs = check_runs(encode(state));
    return runs ? "" : runs.error().message;
  };
  EXPECT_EQ(refusal_with([](EngineState&) {}), "");
  EXPECT_THAT(refusal_with([](EngineState& state) { state.format = Format::kFourth; }),
              testing::HasSubstr("format 4"));
  EXPECT_THAT(refusal_with([](EngineState& state) { state.draws = {}; }),
              testing::HasSubstr("seeds"));
  EXPECT_THAT(refusal_with([](EngineState& state) {
                state.kept.requests.emplace_back().unused_stream.seed.emplace();
              }),
              testing::HasSubstr("seeds"));
  EXPECT_THAT(
      refusal_with([](EngineState& state) { state.supervisor.plain.order = Supervisor::Order{}; }),
      testing::HasSubstr("upgrade"));
}

TEST(Format, AGuestKeepsTheCostsOfItsSettings) {
  Driver first = with_settings_of(Format::kFirst), second = with_settings_of(Format::kSecond);
  EXPECT_EQ(cost_of_a_draw(second), cost_of_a_draw(first) + 1);
}

TEST(Format, FromTheThirdOnAGuestMayPassOnAResultThatWasReplayed) {
  const Sent relay{"/headers/201", "Idempotent-Replayed: true\r\n", "key"};
  EXPECT_EQ(with_settings_of(Format::kSecond).ask(relay).status, 200) << "it was refused";
  Driver driver("puppet", spec_of(Format::kThird));
  EXPECT_EQ(driver.ask(relay).status, 201);
  Driver copy("puppet", spec_of(Format::kThird), driver.replica().export_state().value());
  EXPECT_EQ(copy.ask(relay).status, 201);
}

// As a gateway passes it on that checks no token, and one that does.
Sent bearing(const std::string& token, const std::string& key) {
  return {.target = "/count", .key = key, .headers = "Authorization: Bearer " + token + "\r\n"};
}
Sent checked(const std::string& token, const std::string& key) {
  return {.target = "/count", .key = CheckedKey::join(key, token)};
}

TEST(CallersToken, ARepeatGetsItsReplyThoughTheCheckHasBeenTurnedOnOrOff) {
  Driver driver("puppet", usual_spec());
  driver.ask(bearing("ours", "before"));
  driver.ask(bearing("theirs", "foreign"));
  driver.ask(checked("ours", "during"));
  driver.restore();
  EXPECT_TRUE(driver.ask(checked("ours", "before")).replayed);
  EXPECT_TRUE(driver.ask(checked("rotated", "during")).replayed);
  EXPECT_EQ(driver.ask(checked("ours", "foreign")).status, 422);
  EXPECT_TRUE(driver.ask(bearing("ours", "during")).replayed);
  EXPECT_EQ(driver.ask(bearing("theirs", "during")).status, 422);
  EXPECT_EQ(driver.ask({.target = "/count", .key = "during"}).status, 422);
  EXPECT_EQ(driver.ask(bearing("theirs", "before")).status, 422);
}

TEST(CallersToken, ARepeatGetsItsReplyThoughTheCheckHasBeenTurnedOnAndTheTokenReplaced) {
  Driver driver("puppet", usual_spec());
  driver.ask(bearing("first", "ours"));
  driver.ask(bearing("theirs", "foreign"));
  driver.deliver(CheckedToken{sha256("first")});
  EXPECT_TRUE(check_fits(*program_named("puppet"), usual_spec(), driver.back_up()));
  driver.restore();
  EXPECT_TRUE(driver.ask(checked("second", "ours")).replayed);
  EXPECT_EQ(driver.ask(checked("second", "foreign")).status, 422);
  EXPECT_EQ(driver.ask(bearing("theirs", "ours")).status, 422);
}

TEST(CallersToken, ABackupHasOneThatTheGuestHasYetToTake) {
  Driver driver("puppet", usual_spec());
  driver.ask(bearing("first", "ours"));
  driver.ask(bearing("theirs", "foreign"));
  driver.deliver(CheckedToken{sha256("first")});
  Driver copy("puppet", usual_spec(), driver.replica().export_state().value());
  EXPECT_TRUE(copy.ask(checked("second", "ours")).replayed);
  EXPECT_EQ(copy.ask(checked("second", "foreign")).status, 422);
}

TEST(Format, ABackupStartsNoGuestOfAnEarlierOne) {
  const Format newest{known_formats().newest};
  Driver driver("puppet", spec_of(kOldestFormat));
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec_of(newest), driver.back_up()));
  driver.replica().raise_format(newest);
  EXPECT_FALSE(check_fits(*program_named("puppet"), spec_of(kOldestFormat), driver.back_up()));
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec_of(newest), driver.back_up()));
}

TEST(CallersToken, ARestoredGuestKnowsWhichWereChecked) {
  Driver driver("puppet", usual_spec());
  driver.ask(checked("ours", "key"));
  Driver copy("puppet", usual_spec(), driver.replica().export_state().value());
  EXPECT_TRUE(copy.ask(bearing("ours", "key")).replayed);
  EXPECT_EQ(copy.ask(bearing("theirs", "key")).status, 422);
}

TEST(CallersToken, IsNotComparedIfItsHeaderIsIgnored) {
  GuestSpec spec = usual_spec();
  spec.ignored_headers = {"Authorization"};
  Driver driver("puppet", spec);
  driver.ask(checked("ours", "key"));
  EXPECT_TRUE(driver.ask(bearing("signed anew", "key")).replayed);
}

TEST(CallersToken, ARepeatGetsTheReplyThatWasRecordedInTheSecondFormat) {
  GuestSpec spec = usual_spec();
  Driver driver = restore_format2_guest(spec);
  EXPECT_TRUE(driver.ask(bearing("first", "ours")).replayed);
  EXPECT_EQ(driver.ask(bearing("theirs", "ours")).status, 422);
  EXPECT_TRUE(driver.ask(checked("ours", "checked")).replayed);
}

TEST(CallersToken, AReplyOfTheSecondFormatCanBeFetchedOnceTheCheckIsTurnedOff) {
  GuestSpec spec = usual_spec();
  Driver driver = restore_format2_guest(spec);
  driver.deliver(CheckedToken{sha256("ours")});
  EXPECT_TRUE(driver.ask(bearing("ours", "checked")).replayed);
  EXPECT_EQ(driver.ask(bearing("theirs", "checked")).status, 422);
}

// The guest has answered "ours" and "foreign" in the second format, when nobody checked tokens.
class UncheckedTokens : public testing::Test {
 protected:
  UncheckedTokens() { driver.deliver(CheckedToken{sha256("first")}); }
  Received ask(const std::string& token, const std::string& key) {
    return ask_with(bearing(token, key).headers, token, key);
  }
  // `header` has the token, which a gateway has checked and taken out.
  Received ask_with(const std::string& header, const std::string& token, const std::string& key) {
    Bytes storage;
    const Bytes hash = sha256(token), print = CheckedKey::print_of(spec, header);
    Sent sent{.target = "/count", .key = key};
    sent.caller = identify_caller(spec, "", hash, storage);
    sent.caller->format2_print = print;
    return driver.ask(sent);
  }
  // Other clients write the header otherwise.
  void misspell(const std::string& token, size_t ways) {
    for (size_t way = 1; way <= ways; ++way) {
      std::string scheme = "BEARER";
      for (size_t at = 0; at < scheme.size(); ++at) {
        if (((way >> at) & 1) != 0) scheme[at] = "bearer"[at];
      }
      ask_with("authorization: " + scheme + ' ' + token + '\n', token, scheme);
    }
  }

  // What the controller notes of `tercet caller-token`, and a gateway then logs.
  void change_token(const std::string& token) {
    const GuestSpec before = spec;
    spec.caller_token_hash = to_hex(sha256(token));
    note_text_of_token(spec, token, known);
    note_change_of_tokens(before, spec, known);
    log_known_tokens();
  }
  // The same for `tercet caller-token --former`.
  void name_former(const std::string& token) {
    note_former_token(spec, to_hex(sha256(token)), known);
    note_text_of_token(spec, token, known);
    log_known_tokens();
  }
  void log_known_tokens() {
    for (const KnownToken& each : known) {
      driver.deliver(CheckedToken{from_hex(each.hash + each.print)});
    }
    driver.run_for(10ms);
  }

  void turn_on_with_many_others() {
    for (int later = 0; later < 100; ++later) {
      spec.caller_token_hash.clear();
      change_token(std::to_string(later));
    }
  }

  std::vector<KnownToken> known;
  GuestSpec spec = usual_spec();
  Driver driver = restore_format2_guest(spec);
};

TEST_F(UncheckedTokens, OpenTheirRepliesOnceTheyAreChecked) {
  EXPECT_TRUE(ask("first", "ours").replayed);
  EXPECT_EQ(ask("first", "foreign").status, 422);
}

TEST_F(UncheckedTokens, AreRememberedForTheirSuccessorsAndInABackup) {
  ask("first", "another");
  driver.deliver(CheckedToken{sha256("first")});
  driver.restore();
  EXPECT_TRUE(ask("second", "ours").replayed);

  spec.seed = "other";
  driver = restore_format2_guest(spec, driver.back_up());
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_EQ(ask("second", "foreign").status, 422);
  EXPECT_TRUE(driver.ask(bearing("first", "another")).replayed) << "the check is off again";
}

TEST_F(UncheckedTokens, AreRememberedThoughAnotherSpellingCameFirst) {
  misspell("first", 1);
  ask("first", "another");
  driver.restore();
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_EQ(ask("second", "foreign").status, 422);

  driver = restore_format2_guest(spec, driver.back_up());
  EXPECT_TRUE(ask("second", "ours").replayed);
}

TEST_F(UncheckedTokens, AreNotPushedOutByTheSpellingsOfAnother) {
  ask("first", "another");
  misspell("second", 64);  // One more than there is room for.
  for (int token = 3; token <= 64; ++token) {
    EXPECT_TRUE(ask(std::to_string(token), "ours").replayed) << token;
  }
  EXPECT_TRUE(driver.ask(bearing("second", "another")).replayed) << "the check is off again";
}

TEST_F(UncheckedTokens, AreRememberedHoweverManySpellingsAndTokensFollow) {
  change_token("first");
  misspell("first", 63);
  for (int later = 0; later < 100; ++later) change_token(std::to_string(later));
  EXPECT_EQ(known.size(), KnownToken::kMost);
  EXPECT_TRUE(ask("99", "ours").replayed);
  EXPECT_EQ(ask("99", "foreign").status, 422);
}

TEST_F(UncheckedTokens, AreRememberedThoughSevenOtherSpellingsCameFirst) {
  misspell("first", 7);
  ask("first", "another");
  EXPECT_TRUE(ask("second", "ours").replayed);
}

TEST_F(UncheckedTokens, AreRememberedThoughTheCheckIsTurnedOnAgainWithManyOthers) {
  change_token("first");
  driver.ask(bearing("7", "of a later format"));
  turn_on_with_many_others();
  EXPECT_TRUE(ask("99", "ours").replayed);
  EXPECT_TRUE(ask("99", "of a later format").replayed);
  EXPECT_EQ(ask("99", "foreign").status, 422);
}

TEST_F(UncheckedTokens, ThatAllHaveRepliesLeaveRoomForTheNewest) {
  for (int later = 0; later < 100; ++later) {
    driver.ask(bearing(std::to_string(later), std::to_string(later)));
  }
  turn_on_with_many_others();
  for (int later = 36; later < 100; ++later) {
    EXPECT_TRUE(ask("99", std::to_string(later)).replayed) << later;
  }
}

TEST_F(UncheckedTokens, AreRememberedThoughTheirRepliesHaveOtherCredentialsToo) {
  const Bytes cookie = "Cookie: a=b\r\n";
  auto first_try = bearing("0", "key");
  first_try.headers += cookie;
  driver.ask(first_try);
  const auto repeat = [&](const std::string& token) {
    return driver.ask(
        {.target = "/count", .key = CheckedKey::join("key", token), .headers = cookie});
  };
  change_token("0");
  ASSERT_TRUE(repeat("0").replayed);
  turn_on_with_many_others();
  EXPECT_TRUE(repeat("99").replayed);
}

// The check was turned on in the second format, which kept only the hash.
TEST_F(UncheckedTokens, ThatNoKeyCameWithWhileCheckedOpenTheirRepliesOnceNamedAsFormer) {
  EXPECT_EQ(ask("second", "ours").status, 422);
  name_former("first");
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_EQ(ask("second", "foreign").status, 422);
}

TEST(CallersToken, ARequestThatWaitsWhileTheFormatIsRaisedHasOneKeyOnEveryReplica) {
  std::vector<Digest> hashes;
  for (const bool restores : {false, true}) {
    Driver driver("puppet", spec_of(kOldestFormat));
    driver.send(bearing("ours", "key"));
    driver.replica().raise_format(Format{known_formats().newest});
    if (restores) driver.restore();
    driver.run_for(10ms);
    hashes.push_back(driver.snapshot());
  }
  EXPECT_EQ(hashes[0], hashes[1]);
}

TEST(Format, FromTheThirdOnABranchPaysForTheValuesThatItMoves) {
  std::string types, values, drops;
  for (int count = 0; count < 256; ++count)
    types += " i64", values += " i64.const 1", drops += " drop";
  // The value below the others makes each turn move them all.
  const auto program =
      load_program(
          wasm::kit::assemble(fmt::format(
              R"((module (memory (export "memory") 1) (func (export "_start") (local $turns i32)
           {1} (loop $again (param {0}) i64.const 1
             (br_if $again (i32.ne (local.tee $turns (i32.add (local.get $turns) (i32.const 1))) (i32.const 1001)))
             drop {2}))))",
              types, values, drops)))
          .value();
  // The program exits, which ends the upgrade to it.
  const auto exits_at = [&](Format format) {
    Upgrade order{revision_of(spec_of(format)), /*force=*/true};
    order.to.number = 1;
    order.to.module = "mover";
    Driver driver("puppet");
    driver.replica().upgrade(order, {});
    EXPECT_TRUE(driver.replica().provide("mover", program));
    driver.run_for(1s);
    return driver.outputs_of(OutputKind::kUpgrade).at(0).at;
  };
  const Duration longer = exits_at(Format::kThird) - exits_at(Format::kSecond);
  EXPECT_NEAR(longer.count(), 1000.0 * (1000 * 256 / 4.0) / usual_spec().mips, 1);
}

}  // namespace
}  // namespace tercet::replica
