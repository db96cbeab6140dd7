// What a partner that honours keys sees of a guest of format 3, and of those restored from it.
#include <map>
#include <set>

#include "common/base/codec.h"
#include "common/base/compression.h"
#include "driver.h"
#include "guest/work/format3_streams.h"

namespace tercet::replica {
namespace {

using testing::ElementsAre;

// A cashier, and how many of its calls have been answered.
struct CashierLife {
  Driver driver;
  size_t answered = 0;

  InputId order(const std::string& name) { return driver.send({"/", name}); }
  Bytes back_up() { return driver.back_up(); }
};

// The parameter says whether the guest draws its own keys.
class Format3Calls : public testing::TestWithParam<bool> {
 protected:
  // A restore comes an hour after the backup.
  CashierLife start(ByteView backup = {}) {
    GuestSpec spec = usual_spec(env_);
    if (GetParam()) spec.env.emplace_back("OWN_KEYS=1");
    spec.seed = std::to_string(++lives_);
    spec.born += lives_ * 1h;
    spec.format = Format::kThird;
    spec.allowed_calls = {"http://issuer.test"};
    return {Driver("cashier", spec, backup)};
  }

  // Answers the calls that have been made so far. False if there is none.
  bool answer_once(CashierLife& life, bool in_reverse = false) {
    life.driver.run_for(1ms);
    life.driver.restore();
    std::vector<Output> calls = life.driver.outputs_of(OutputKind::kCall);
    calls.erase(calls.begin(), calls.begin() + static_cast<ptrdiff_t>(life.answered));
    life.answered += calls.size();
    if (in_reverse) std::ranges::reverse(calls);
    for (const Output& output : calls) {
      const Call call = decode<Call>(output.payload).value();
      const Bytes key = GetParam() ? Bytes(call.request.headers) : encode(call.key);
      const std::string deed =
          fmt::format("{} {}", call.request.target.substr(19), call.request.body);
      const auto [first, is_new] = deeds_by_key_.try_emplace(key, deed);
      EXPECT_EQ(first->second, deed) << "two different calls have one key";
      if (is_new) deeds_.insert(deed);
      const Bytes date = fmt::format("Date: {}\r\n", lives_);
      life.driver.deliver(CallResult{output.id, {200, date, "done"}});
    }
    return !calls.empty();
  }
  void answer_all(CashierLife& life, bool in_reverse = false) {
    while (answer_once(life, in_reverse)) continue;
  }

  void expect_charged_once(ByteView names) {
    std::multiset<std::string> expected;
    for (const char name : names) {
      expected.insert({fmt::format("authorize {}", name), fmt::format("capture {}", name)});
    }
    EXPECT_EQ(deeds_, expected);
  }

  std::vector<std::string> env_;
  int lives_ = 0;
  std::map<Bytes, std::string> deeds_by_key_;
  std::multiset<std::string> deeds_;  // What the partner has carried out.
};

TEST_P(Format3Calls, OfWaitingRequestsAreCarriedOutOnceAndOfNewOnesToo) {
  CashierLife original = start();
  for (const char* name : {"A", "B", "C"}) original.order(name);
  const Bytes backup = original.back_up();
  original.order("L");
  answer_all(original);

  for (const char* fresh : {"X", "Y"}) {
    CashierLife copy = start(backup);
    const InputId order = copy.order(fresh);
    answer_all(copy, /*in_reverse=*/true);
    EXPECT_TRUE(copy.driver.reply_to(order));
  }
  expect_charged_once("ABCLXY");
}

// A large guest runs long before it may be given an input, since its snapshots take so long.
TEST_P(Format3Calls, KeepTheirKeysHoweverLongTheFirstInputTakes) {
  CashierLife original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  const Bytes backup = original.back_up();
  answer_all(original);

  CashierLife copy = start(backup);
  copy.driver.run_for(3 * Format3Streams::kInheritanceLimit - 1ms);
  copy.order("X");
  copy.driver.run_for(1s);
  answer_all(copy);
  expect_charged_once("ABX");
}

TEST_P(Format3Calls, KeepTheirKeysThroughABackupOfTheCopy) {
  CashierLife original = start();
  original.order("A");
  const Bytes backup = original.back_up();
  answer_all(original);

  CashierLife copy = start(backup);
  copy.order("B");
  CashierLife second = start(copy.back_up());
  answer_all(copy);
  second.order("C");
  answer_all(second);
  expect_charged_once("ABC");
}

TEST_P(Format3Calls, ThatFollowAWaitingResultAreCarriedOutOnce) {
  CashierLife original = start();
  original.order("A");
  answer_once(original);
  CashierLife copy = start(original.back_up());
  answer_all(original);
  answer_all(copy);
  expect_charged_once("A");
}

TEST_P(Format3Calls, OfANewRequestThatQueuesInsideTheGuestHaveNewKeys) {
  env_ = {"ONE_BY_ONE=1"};
  CashierLife original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  const Bytes backup = original.back_up();
  original.order("L");
  answer_all(original);

  CashierLife copy = start(backup);
  copy.order("X");
  answer_all(copy);
  expect_charged_once("ABLX");
}

TEST_P(Format3Calls, HoldANewRequestBackOnlySoLong) {
  CashierLife original = start();
  original.order("A");
  CashierLife copy = start(original.back_up());
  copy.order("X");
  copy.driver.run_for(Format3Streams::kLongestInheritance - 1ms);
  EXPECT_EQ(copy.driver.outputs_of(OutputKind::kCall).size(), 1);
  copy.driver.run_for(10ms);
  EXPECT_EQ(copy.driver.outputs_of(OutputKind::kCall).size(), 2);
}

TEST_P(Format3Calls, OfNewTimersHoldNoRequestBackForLong) {
  env_ = {fmt::format("SWEEP_NS={}", Duration(1s).count())};
  CashierLife original = start();
  original.driver.run_for(1ms);
  CashierLife copy = start(original.back_up());
  answer_all(copy);
  copy.driver.run_for(1500ms);
  copy.order("X");
  copy.driver.run_for(Format3Streams::kInheritanceLimit + 1s);
  EXPECT_EQ(copy.driver.replica().backlog(), 0);
}

TEST_P(Format3Calls, KeepTheirKeysHoweverLongAPartnerTakesOverACall) {
  CashierLife original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  const Bytes backup = original.back_up();
  original.order("L");
  answer_all(original);

  CashierLife copy = start(backup);
  copy.order("X");
  do {
    copy.driver.run_for(55s);
  } while (answer_once(copy));
  expect_charged_once("ABLX");
}

TEST_P(Format3Calls, ThatFollowTheRepeatOfAnOpenCallAreCarriedOutOnce) {
  if (!GetParam()) return;  // Without a key of its own, a guest cannot repeat a call.
  CashierLife original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  original.driver.run_for(1ms);
  const Bytes backup = original.back_up();
  answer_all(original);

  CashierLife copy = start(backup);
  CashierLife copy_of_copy = start(copy.back_up());
  copy.driver.run_for(1ms);
  CashierLife later_copy_of_copy = start(copy.back_up());
  for (CashierLife* life : {&copy, &copy_of_copy, &later_copy_of_copy}) {
    answer_all(*life, /*in_reverse=*/true);
    EXPECT_EQ(life->answered, 4);
  }
  expect_charged_once("AB");
}

TEST_P(Format3Calls, ThatAreLikeAnOpenCallOfOtherWorkHaveTheirOwnKeys) {
  env_ = {"ONE_BY_ONE=1"};
  CashierLife original = start();
  original.order("A");
  original.driver.run_for(1ms);
  CashierLife copy = start(original.back_up());
  answer_all(original);
  answer_all(copy);
  copy.order("A");
  answer_all(copy);
  expect_charged_once("AA");
}

TEST_P(Format3Calls, OfTheNextOrderNeverHaveTheKeyOfALikeCallThatWasOpen) {
  env_ = {"ONE_BY_ONE=1"};
  CashierLife original = start();
  for (const char* name : {"A", "A"}) original.order(name);
  original.driver.run_for(1ms);
  CashierLife copy = start(original.back_up());
  answer_once(original);
  answer_all(copy);
  EXPECT_EQ(deeds_.count("authorize A"), 2);
}

// Only the first four kinds of part were in a backup of format 2.
Bytes without_later_parts(ByteView state) {
  Bytes kept;
  for (Decoder frames(state); !frames.at_end();) {
    const auto frame = frames.take<ByteView>();
    if (decompress(frame, decompressed_size(frame)).value().front() < 4) encode_to(kept, frame);
  }
  return kept;
}

TEST_P(Format3Calls, OfABackupOfTheSecondFormatKeepTheirKeys) {
  CashierLife original = start();
  original.order("A");
  const Bytes backup = without_later_parts(original.back_up());
  answer_all(original);
  CashierLife copy = start(backup);
  answer_all(copy);
  expect_charged_once("A");
}

TEST_P(Format3Calls, OfAnOverdueTimerKeepTheirKeysAndOfLaterOnesDoNot) {
  env_ = {fmt::format("SWEEP_NS={}", Duration(1s).count())};
  const auto sweep = [&](CashierLife& life) {
    answer_all(life);
    life.driver.run_for(1s);
  };
  CashierLife original = start();
  original.driver.run_for(500ms);
  const Bytes backup = original.back_up();
  original.driver.run_for(600ms);
  for (int i = 0; i < 3; ++i) sweep(original);
  ASSERT_EQ(deeds_.size(), 3);

  CashierLife copy = start(backup);
  sweep(copy);
  EXPECT_EQ(copy.answered, 1);
  EXPECT_EQ(deeds_.size(), 3);
  for (int i = 0; i < 2; ++i) sweep(copy);
  EXPECT_EQ(deeds_.size(), 5);
}

TEST_P(Format3Calls, OfTwoDeploymentsHaveNoKeyInCommon) {
  for (int i = 0; i < 2; ++i) {
    CashierLife life = start();
    life.order("A");
    answer_all(life);
  }
  EXPECT_THAT(deeds_, ElementsAre("authorize A", "authorize A", "capture A", "capture A"));
}

INSTANTIATE_TEST_SUITE_P(Keys, Format3Calls, testing::Bool(),
                         [](const auto& own) { return own.param ? "OfTheGuest" : "OfTercet"; });

}  // namespace
}  // namespace tercet::replica
