

#include "common/model/format3_checked_key.h"
#include "common/model/known_token.h"
#include "guest/replica/state_export.h"
#include "unit/guest/replica/driver.h"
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

TEST(Format, AStateKeepsWhatIsNewOnlyOnceItsFormatHasBeenRaised) {
  Driver driver("puppet", spec_of(Format::kFirst));
  driver.ask({"/trap"});
  EXPECT_EQ(driver.replica().crashes(), 0);
  const Digest before = driver.restore();

  driver.replica().raise_format(Format::kSecond);
  EXPECT_NE(driver.restore(), before);
  driver.replica().raise_format(Format::kFirst);
  driver.ask({"/trap"});
  driver.restore();
  EXPECT_EQ(driver.replica().crashes(), 1);
}

TEST(Format, AGuestKeepsItsCostsUntilItIsUpgraded) {
  Driver old("puppet", spec_of(Format::kFirst));
  Driver raised("puppet", spec_of(Format::kFirst));
  Driver fresh("puppet", spec_of(Format::kSecond));
  raised.replica().raise_format(Format::kSecond);
  raised.restore();
  const uint64_t old_cost = cost_of_a_draw(old);
  EXPECT_EQ(cost_of_a_draw(raised), old_cost);
  EXPECT_EQ(cost_of_a_draw(fresh), old_cost + 1);

  ASSERT_EQ(old.upgrade(spec_of(Format::kFirst)), "");
  ASSERT_EQ(raised.upgrade(spec_of(Format::kSecond)), "");
  raised.restore();
  EXPECT_EQ(cost_of_a_draw(raised), cost_of_a_draw(old) + 1);
}

TEST(Format, FromTheThirdOnAGuestMayPassOnAResultThatWasReplayed) {
  const Sent relay{"/headers/201", "Idempotent-Replayed: true\r\n", "key"};
  EXPECT_EQ(Driver("puppet", spec_of(Format::kSecond)).ask(relay).status, 200) << "it was refused";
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
  Driver driver("puppet", spec_of(Format::kThird));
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
  Driver driver("puppet", spec_of(Format::kThird));
  driver.ask(bearing("first", "ours"));
  driver.ask(bearing("theirs", "foreign"));
  driver.deliver(CheckedToken{sha256("first")});
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec_of(Format::kThird), driver.back_up()));
  driver.restore();
  EXPECT_TRUE(driver.ask(checked("second", "ours")).replayed);
  EXPECT_EQ(driver.ask(checked("second", "foreign")).status, 422);
  EXPECT_EQ(driver.ask(bearing("theirs", "ours")).status, 422);
}

TEST(CallersToken, ABackupHasOneThatTheGuestHasYetToTake) {
  Driver driver("puppet", spec_of(Format::kThird));
  driver.ask(bearing("first", "ours"));
  driver.ask(bearing("theirs", "foreign"));
  driver.deliver(CheckedToken{sha256("first")});
  Driver copy("puppet", spec_of(Format::kThird), driver.replica().export_state().value());
  EXPECT_TRUE(copy.ask(checked("second", "ours")).replayed);
  EXPECT_EQ(copy.ask(checked("second", "foreign")).status, 422);
}

TEST(Format, ABackupOfTheThirdStartsNoGuestOfAnEarlierOne) {
  Driver driver("puppet", spec_of(Format::kSecond));
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec_of(Format::kFirst), driver.back_up()));
  driver.replica().raise_format(Format::kThird);
  EXPECT_FALSE(check_fits(*program_named("puppet"), spec_of(Format::kSecond), driver.back_up()));
  EXPECT_TRUE(check_fits(*program_named("puppet"), spec_of(Format::kThird), driver.back_up()));
}

TEST(CallersToken, ARestoredGuestKnowsWhichWereChecked) {
  Driver driver("puppet", spec_of(Format::kThird));
  driver.ask(checked("ours", "key"));
  Driver copy("puppet", spec_of(Format::kThird), driver.replica().export_state().value());
  EXPECT_TRUE(copy.ask(bearing("ours", "key")).replayed);
  EXPECT_EQ(copy.ask(bearing("theirs", "key")).status, 422);
}

TEST(CallersToken, IsNotComparedIfItsHeaderIsIgnored) {
  GuestSpec spec = spec_of(Format::kThird);
  spec.ignored_headers = {"Authorization"};
  Driver driver("puppet", spec);
  driver.ask(checked("ours", "key"));
  EXPECT_TRUE(driver.ask(bearing("signed anew", "key")).replayed);
}

TEST(CallersToken, ARepeatGetsTheReplyThatWasRecordedInTheSecondFormat) {
  Driver driver("puppet", spec_of(Format::kSecond));
  driver.ask(bearing("ours", "unchecked"));
  driver.ask({.target = "/count", .key = "checked"});
  driver.replica().raise_format(Format::kThird);
  EXPECT_TRUE(driver.ask(bearing("ours", "unchecked")).replayed);
  EXPECT_EQ(driver.ask(bearing("theirs", "unchecked")).status, 422);
  EXPECT_TRUE(driver.ask(checked("ours", "checked")).replayed);
}

TEST(CallersToken, AReplyOfTheSecondFormatCanBeFetchedOnceTheCheckIsTurnedOff) {
  Driver driver("puppet", spec_of(Format::kSecond));
  driver.ask({.target = "/count", .key = "checked"});
  driver.replica().raise_format(Format::kThird);
  driver.deliver(CheckedToken{sha256("ours")});
  EXPECT_TRUE(driver.ask(bearing("ours", "checked")).replayed);
  EXPECT_EQ(driver.ask(bearing("theirs", "checked")).status, 422);
}

// The guest has answered "ours" and "foreign" in the second format, when nobody checked tokens.
class UncheckedTokens : public testing::Test {
 protected:
  void answer_and_turn_on() {
    driver.ask(bearing("first", "ours"));
    driver.ask(bearing("theirs", "foreign"));
    driver.replica().raise_format(Format::kThird);
    driver.deliver(CheckedToken{sha256("first")});
  }
  Received ask(const std::string& token, const std::string& key) {
    const Bytes print = CheckedKey::print_of(spec, bearing(token, key).headers);
    return driver.ask({.target = "/count", .key = CheckedKey::join(key, token, print)});
  }
  // Other clients write the header otherwise.
  void misspell(const std::string& token, size_t ways) {
    for (size_t way = 1; way <= ways; ++way) {
      std::string scheme = "BEARER";
      for (size_t at = 0; at < scheme.size(); ++at) {
        if (((way >> at) & 1) != 0) scheme[at] = "bearer"[at];
      }
      const Bytes print =
          CheckedKey::print_of(spec, "authorization: " + scheme + ' ' + token + '\n');
      driver.ask({.target = "/count", .key = CheckedKey::join(scheme, token, print)});
    }
  }

  // What the controller notes of `tercet caller-token`, and a gateway then logs.
  void change_token(const std::string& token) {
    const GuestSpec before = spec;
    spec.caller_token_hash = to_hex(sha256(token));
    note_text_of_token(spec, token, known, driver.replica().unlisted_key_seed());
    note_change_of_tokens(before, spec, known);
    log_known_tokens();
  }
  // The same for `tercet caller-token --former`.
  void name_former(const std::string& token) {
    note_former_token(spec, to_hex(sha256(token)), known);
    note_text_of_token(spec, token, known, driver.replica().unlisted_key_seed());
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
  GuestSpec spec = spec_of(Format::kSecond);
  Driver driver{"puppet", spec};
};

TEST_F(UncheckedTokens, OpenTheirRepliesOnceTheyAreChecked) {
  answer_and_turn_on();
  EXPECT_TRUE(ask("first", "ours").replayed);
  EXPECT_EQ(ask("first", "foreign").status, 422);
}

TEST_F(UncheckedTokens, AreRememberedForTheirSuccessorsAndInABackup) {
  answer_and_turn_on();
  ask("first", "another");
  driver.deliver(CheckedToken{sha256("first")});
  driver.restore();
  EXPECT_TRUE(ask("second", "ours").replayed);

  spec = spec_of(Format::kThird);
  spec.seed = "other";
  driver = Driver("puppet", spec, driver.back_up());
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_EQ(ask("second", "foreign").status, 422);
  EXPECT_TRUE(driver.ask(bearing("first", "another")).replayed) << "the check is off again";
}

TEST_F(UncheckedTokens, AreRememberedThoughAnotherSpellingCameFirst) {
  answer_and_turn_on();
  misspell("first", 1);
  ask("first", "another");
  driver.restore();
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_EQ(ask("second", "foreign").status, 422);

  spec = spec_of(Format::kThird);
  driver = Driver("puppet", spec, driver.back_up());
  EXPECT_TRUE(ask("second", "ours").replayed);
}

TEST_F(UncheckedTokens, AreNotPushedOutByTheSpellingsOfAnother) {
  answer_and_turn_on();
  ask("first", "another");
  misspell("second", 64);  // One more than there is room for.
  for (int token = 3; token <= 64; ++token) {
    EXPECT_TRUE(ask(std::to_string(token), "ours").replayed) << token;
  }
  EXPECT_TRUE(driver.ask(bearing("second", "another")).replayed) << "the check is off again";
}

TEST_F(UncheckedTokens, AreRememberedHoweverManySpellingsAndTokensFollow) {
  answer_and_turn_on();
  change_token("first");
  misspell("first", 63);
  for (int later = 0; later < 100; ++later) change_token(std::to_string(later));
  EXPECT_EQ(known.size(), KnownToken::kMost);
  EXPECT_TRUE(ask("99", "ours").replayed);
  EXPECT_EQ(ask("99", "foreign").status, 422);
}

TEST_F(UncheckedTokens, AreRememberedThoughSevenOtherSpellingsCameFirst) {
  answer_and_turn_on();
  misspell("first", 7);
  ask("first", "another");
  EXPECT_TRUE(ask("second", "ours").replayed);
}

TEST_F(UncheckedTokens, OpenTheirRepliesInAGuestThatIsRestoredInTheThirdFormat) {
  driver.ask(bearing("first", "ours"));
  driver.ask(bearing("theirs", "foreign"));
  const Bytes backup = driver.back_up();
  spec = spec_of(Format::kThird);
  spec.seed = "other";
  spec.origin = "a backup";
  spec.inherited_key_seed = {to_hex(key_seed_of_export(backup))};
  driver = Driver("puppet", spec, backup);
  EXPECT_TRUE(ask("first", "ours").replayed);
  EXPECT_EQ(ask("first", "foreign").status, 422);
}

TEST_F(UncheckedTokens, AreRememberedThoughTheCheckIsTurnedOnAgainWithManyOthers) {
  answer_and_turn_on();
  change_token("first");
  driver.ask(bearing("7", "of the third format"));
  turn_on_with_many_others();
  EXPECT_TRUE(ask("99", "ours").replayed);
  EXPECT_TRUE(ask("99", "of the third format").replayed);
  EXPECT_EQ(ask("99", "foreign").status, 422);
}

TEST_F(UncheckedTokens, ThatAllHaveRepliesLeaveRoomForTheNewest) {
  answer_and_turn_on();
  for (int later = 0; later < 100; ++later) {
    driver.ask(bearing(std::to_string(later), std::to_string(later)));
  }
  turn_on_with_many_others();
  for (int later = 36; later < 100; ++later) {
    EXPECT_TRUE(ask("99", std::to_string(later)).replayed) << later;
  }
}

TEST_F(UncheckedTokens, AreRememberedThoughTheirRepliesHaveOtherCredentialsToo) {
  answer_and_turn_on();
  const Bytes cookie = "Cookie: a=b\r\n";
  auto first_try = bearing("0", "key");
  first_try.headers += cookie;
  driver.ask(first_try);
  driver.replica().raise_format(Format::kFourth);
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
  answer_and_turn_on();
  EXPECT_EQ(ask("second", "ours").status, 422);
  name_former("first");
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_EQ(ask("second", "foreign").status, 422);
}

class UncheckedTokensOfAGuestRestoredInTheSecondFormat : public UncheckedTokens {
 protected:
  UncheckedTokensOfAGuestRestoredInTheSecondFormat() {
    spec.seed = "other";
    spec.origin = "a backup";
    driver = Driver("puppet", spec, driver.back_up());
    answer_and_turn_on();
  }
  // As a gateway and its client do.
  Received insist(const std::string& token, const std::string& key) {
    Received first = ask(token, key);
    const std::optional<ToldSeed> told = told_in(first);
    if (!told) return first;
    EXPECT_EQ(told->own_seed, first_key_seed(spec));
    const Bytes print =
        CheckedKey::print_of(spec, bearing(token, key).headers, told->inherited_seed);
    Received second = driver.ask({.target = "/count", .key = CheckedKey::join(key, token, print)});
    EXPECT_FALSE(told_in(second));
    return second;
  }
  static std::optional<ToldSeed> told_in(const Received& received) {
    return ToldSeed::in({received.replayed, {received.status, received.headers}});
  }
};

TEST_F(UncheckedTokensOfAGuestRestoredInTheSecondFormat, OpenTheirRepliesAndAreRemembered) {
  EXPECT_TRUE(insist("first", "ours").replayed);
  EXPECT_EQ(insist("first", "foreign").status, 422);
  EXPECT_TRUE(ask("second", "ours").replayed);
  EXPECT_FALSE(told_in(driver.ask(bearing("theirs", "ours")))) << "its token was not checked";
}

TEST_F(UncheckedTokensOfAGuestRestoredInTheSecondFormat, AreRememberedIfReplacedBeforeARepeat) {
  change_token("first");
  change_token("second");
  EXPECT_TRUE(insist("second", "ours").replayed);
  EXPECT_EQ(insist("second", "foreign").status, 422);
}

// The check was turned on in the second format, and the gateway has the secret from the controller.
TEST_F(UncheckedTokensOfAGuestRestoredInTheSecondFormat, AreRememberedIfShownWithAnotherKey) {
  const Bytes print = CheckedKey::print_of(spec, bearing("first", "another").headers,
                                           driver.replica().unlisted_key_seed());
  driver.ask({.target = "/count", .key = CheckedKey::join("another", "first", print)});
  EXPECT_TRUE(insist("second", "ours").replayed);
  EXPECT_EQ(insist("second", "foreign").status, 422);
}

// The same, but the secret has yet to reach that gateway.
TEST_F(UncheckedTokensOfAGuestRestoredInTheSecondFormat,
       ThatAreReplacedBeforeARepeatOpenTheirRepliesOnceNamedAsFormer) {
  ask("first", "another");
  name_former("first");
  EXPECT_TRUE(insist("second", "ours").replayed);
  EXPECT_EQ(insist("second", "foreign").status, 422);
}

TEST(CallersToken, ARequestThatWaitsWhileTheFormatIsRaisedHasOneKeyOnEveryReplica) {
  std::vector<Digest> hashes;
  for (const bool restores : {false, true}) {
    Driver driver("puppet", spec_of(Format::kSecond));
    driver.send(bearing("ours", "key"));
    driver.replica().raise_format(Format::kThird);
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
  const auto cost_in = [&](Format format) {
    Driver driver(program, spec_of(format), {});
    driver.run_for(1s);
    return driver.replica().instructions();
  };
  EXPECT_EQ(cost_in(Format::kThird) - cost_in(Format::kSecond), 1000 * 256 / 4);
}

}  // namespace
}  // namespace tercet::replica
