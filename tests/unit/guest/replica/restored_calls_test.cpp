// What a partner that honours keys sees of a guest, and of the guests that are restored from it.
#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "common/base/codec.h"
#include "common/base/compression.h"
#include "driver.h"
#include "guest/work/random_streams.h"

namespace tercet::replica {
namespace {

using testing::ElementsAre;

// A cashier, and how many of its calls have been answered.
struct Life {
  Driver driver;
  size_t answered = 0;

  InputId order(const std::string& name) { return driver.send({"/", name}); }
  Bytes back_up() { return driver.back_up(); }
};

// The parameter says whether the guest draws its own keys.
class RestoredCalls : public testing::TestWithParam<bool> {
 protected:
  // A restore comes an hour after the backup.
  Life start(ByteView backup = {}) {
    GuestSpec spec = usual_spec(env_);
    if (GetParam()) spec.env.emplace_back("OWN_KEYS=1");
    spec.seed = std::to_string(++lives_);
    spec.born += lives_ * 1h;
    spec.format = format_;
    spec.allowed_calls = {"http://issuer.test"};
    return {Driver("cashier", spec, backup)};
  }

  // Answers the calls that have been made so far. False if there is none.
  bool answer_once(Life& life, bool in_reverse = false) {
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
  void answer_all(Life& life, bool in_reverse = false) {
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
  Format format_ = test::tested_format();
  int lives_ = 0;
  std::map<Bytes, std::string> deeds_by_key_;
  std::multiset<std::string> deeds_;  // What the partner has carried out.
};

TEST_P(RestoredCalls, OfWaitingRequestsAreCarriedOutOnceAndOfNewOnesToo) {
  Life original = start();
  for (const char* name : {"A", "B", "C"}) original.order(name);
  const Bytes backup = original.back_up();
  original.order("L");
  answer_all(original);

  for (const char* fresh : {"X", "Y"}) {
    Life copy = start(backup);
    const InputId order = copy.order(fresh);
    answer_all(copy, /*in_reverse=*/true);
    EXPECT_TRUE(copy.driver.reply_to(order));
  }
  expect_charged_once("ABCLXY");
}

// A large guest runs long before it may be given an input, since its snapshots take so long.
TEST_P(RestoredCalls, KeepTheirKeysHoweverLongTheFirstInputTakes) {
  Life original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  const Bytes backup = original.back_up();
  answer_all(original);

  Life copy = start(backup);
  copy.driver.run_for(3 * RandomStreams::kInheritanceLimit - 1ms);
  copy.order("X");
  copy.driver.run_for(1s);
  answer_all(copy);
  expect_charged_once("ABX");
}

TEST_P(RestoredCalls, KeepTheirKeysThroughABackupOfTheCopy) {
  Life original = start();
  original.order("A");
  const Bytes backup = original.back_up();
  answer_all(original);

  Life copy = start(backup);
  copy.order("B");
  Life second = start(copy.back_up());
  answer_all(copy);
  second.order("C");
  answer_all(second);
  expect_charged_once("ABC");
}

TEST_P(RestoredCalls, ThatFollowAWaitingResultAreCarriedOutOnce) {
  Life original = start();
  original.order("A");
  answer_once(original);
  Life copy = start(original.back_up());
  answer_all(original);
  answer_all(copy);
  expect_charged_once("A");
}

TEST_P(RestoredCalls, OfANewRequestThatQueuesInsideTheGuestHaveNewKeys) {
  env_ = {"ONE_BY_ONE=1"};
  Life original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  const Bytes backup = original.back_up();
  original.order("L");
  answer_all(original);

  Life copy = start(backup);
  copy.order("X");
  answer_all(copy);
  expect_charged_once("ABLX");
}

TEST_P(RestoredCalls, HoldANewRequestBackOnlySoLong) {
  Life original = start();
  original.order("A");
  Life copy = start(original.back_up());
  copy.order("X");
  copy.driver.run_for(RandomStreams::kLongestInheritance - 1ms);
  EXPECT_EQ(copy.driver.outputs_of(OutputKind::kCall).size(), 1);
  copy.driver.run_for(10ms);
  EXPECT_EQ(copy.driver.outputs_of(OutputKind::kCall).size(), 2);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_P(RestoredCalls, OpenBugThatAreSlowKeepNoNewRequestWaiting) {
  format_ = test::tested_format();
  Life original = start();
  original.order("A");
  Life copy = start(original.back_up());
  copy.order("X");
  copy.driver.run_for(10s);
  const bool has_begun = copy.driver.outputs_of(OutputKind::kCall).size() == 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_begun), "has_begun");
}

TEST_P(RestoredCalls, OfNewTimersHoldNoRequestBackForLong) {
  env_ = {fmt::format("SWEEP_NS={}", Duration(1s).count())};
  Life original = start();
  original.driver.run_for(1ms);
  Life copy = start(original.back_up());
  answer_all(copy);
  copy.driver.run_for(1500ms);
  copy.order("X");
  copy.driver.run_for(RandomStreams::kInheritanceLimit + 1s);
  EXPECT_EQ(copy.driver.replica().backlog(), 0);
}

TEST_P(RestoredCalls, KeepTheirKeysHoweverLongAPartnerTakesOverACall) {
  Life original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  const Bytes backup = original.back_up();
  original.order("L");
  answer_all(original);

  Life copy = start(backup);
  copy.order("X");
  do {
    copy.driver.run_for(55s);
  } while (answer_once(copy));
  expect_charged_once("ABLX");
}

TEST_P(RestoredCalls, ThatFollowTheRepeatOfAnOpenCallAreCarriedOutOnce) {
  if (!GetParam()) return;  // Without a key of its own, a guest cannot repeat a call.
  Life original = start();
  for (const char* name : {"A", "B"}) original.order(name);
  original.driver.run_for(1ms);
  const Bytes backup = original.back_up();
  answer_all(original);

  Life copy = start(backup);
  Life copy_of_copy = start(copy.back_up());
  copy.driver.run_for(1ms);
  Life later_copy_of_copy = start(copy.back_up());
  for (Life* life : {&copy, &copy_of_copy, &later_copy_of_copy}) {
    answer_all(*life, /*in_reverse=*/true);
    EXPECT_EQ(life->answered, 4);
  }
  expect_charged_once("AB");
}

TEST_P(RestoredCalls, ThatAreLikeAnOpenCallOfOtherWorkHaveTheirOwnKeys) {
  env_ = {"ONE_BY_ONE=1"};
  Life original = start();
  original.order("A");
  original.driver.run_for(1ms);
  Life copy = start(original.back_up());
  answer_all(original);
  answer_all(copy);
  copy.order("A");
  answer_all(copy);
  expect_charged_once("AA");
}

TEST_P(RestoredCalls, OfTheNextOrderNeverHaveTheKeyOfALikeCallThatWasOpen) {
  env_ = {"ONE_BY_ONE=1"};
  Life original = start();
  for (const char* name : {"A", "A"}) original.order(name);
  original.driver.run_for(1ms);
  Life copy = start(original.back_up());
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

TEST_P(RestoredCalls, OfABackupOfTheSecondFormatKeepTheirKeys) {
  Life original = start();
  original.order("A");
  const Bytes backup = without_later_parts(original.back_up());
  answer_all(original);
  Life copy = start(backup);
  answer_all(copy);
  expect_charged_once("A");
}

TEST_P(RestoredCalls, OfAnOverdueTimerKeepTheirKeysAndOfLaterOnesDoNot) {
  env_ = {fmt::format("SWEEP_NS={}", Duration(1s).count())};
  const auto sweep = [&](Life& life) {
    answer_all(life);
    life.driver.run_for(1s);
  };
  Life original = start();
  original.driver.run_for(500ms);
  const Bytes backup = original.back_up();
  original.driver.run_for(600ms);
  for (int i = 0; i < 3; ++i) sweep(original);
  ASSERT_EQ(deeds_.size(), 3);

  Life copy = start(backup);
  sweep(copy);
  EXPECT_EQ(copy.answered, 1);
  EXPECT_EQ(deeds_.size(), 3);
  for (int i = 0; i < 2; ++i) sweep(copy);
  EXPECT_EQ(deeds_.size(), 5);
}

TEST_P(RestoredCalls, OfTwoDeploymentsHaveNoKeyInCommon) {
  for (int i = 0; i < 2; ++i) {
    Life life = start();
    life.order("A");
    answer_all(life);
  }
  EXPECT_THAT(deeds_, ElementsAre("authorize A", "authorize A", "capture A", "capture A"));
}

INSTANTIATE_TEST_SUITE_P(Keys, RestoredCalls, testing::Bool(),
                         [](const auto& own) { return own.param ? "OfTheGuest" : "OfTercet"; });

}  // namespace
}  // namespace tercet::replica
