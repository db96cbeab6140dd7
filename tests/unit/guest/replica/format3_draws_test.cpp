// The keys of timers in format 3, and what becomes of them when the format rises.
#include <map>
#include <set>

#include "common/base/codec.h"
#include "driver.h"

namespace tercet::replica {
namespace {

struct Planner {
  Driver driver;
  size_t answered = 0;

  void plan(const std::string& order) { driver.ask({"/plan", order}); }
};

// The parameter is the planner's KEYS, or zero for Tercet's own.
class Format3Timers : public testing::TestWithParam<int> {
 protected:
  // A restore comes an hour after the backup.
  Planner start(ByteView backup = {}) {
    GuestSpec spec = usual_spec(env_);
    if (GetParam() != 0) spec.env.push_back(fmt::format("KEYS={}", GetParam()));
    spec.seed = std::to_string(++lives_);
    spec.born += lives_ * 1h;
    spec.format = Format::kThird;
    spec.allowed_calls = {"http://issuer.test"};
    return {Driver("planner", spec, backup)};
  }

  // Runs for so long, and answers every call but the slow one.
  void run(Planner& life, Duration span = 5s) {
    for (const VirtualTime end = life.driver.now() + span; life.driver.now() < end;) {
      life.driver.run_for(100ms);
      life.driver.restore();
      const std::vector<Output> calls = life.driver.outputs_of(OutputKind::kCall);
      for (; life.answered < calls.size(); ++life.answered) answer(life, calls[life.answered]);
    }
  }

  void answer(Planner& life, const Output& output) {
    const Call call = decode<Call>(output.payload).value();
    const ByteView step = call.request.target.substr(19), body = call.request.body;
    if (step == "slow") return;
    life.driver.deliver(CallResult{output.id, {200, "", "done"}});
    if (step == "token") return;
    const Bytes keys[] = {encode(call.key), Bytes(call.request.headers),
                          Bytes(body.substr(body.find('#')))};
    const std::string deed = fmt::format("{} {}", step, body.substr(0, body.find('#')));
    const auto [first, is_new] = deeds_by_key_.try_emplace(keys[GetParam()], deed);
    EXPECT_EQ(first->second, deed) << "two different calls have one key";
    if (is_new) deeds_.insert(deed);
  }

  void expect_charged(ByteView names) {
    std::multiset<std::string> expected;
    for (const char name : names) {
      expected.insert({fmt::format("authorize {}", name), fmt::format("capture {}", name)});
    }
    EXPECT_EQ(deeds_, expected);
  }

  // The original takes these requests after the backup. Then it and the copy each run for a while.
  void restore_after(Planner& original, const std::vector<Sent>& requests) {
    const Bytes backup = original.driver.back_up();
    for (const Sent& request : requests) original.driver.send(request);
    run(original);
    Planner copy = start(backup);
    run(copy);
    EXPECT_GT(copy.answered, 0);
  }

  std::vector<std::string> env_;
  int lives_ = 0;
  std::map<Bytes, std::string> deeds_by_key_;
  std::multiset<std::string> deeds_;  // What the partner has carried out.
};

TEST_P(Format3Timers, KeepTheirKeysWhateverTheOriginalTookMeanwhile) {
  Planner original = start();
  for (const char* order : {"2000 A", "3000 B", "4000 B"}) original.plan(order);
  restore_after(original, {{"/health"}, {"/plan", "500 L"}, {"/plan", "2500 M"}, {"/slow"}});
  expect_charged("ABBLM");
}

TEST_P(Format3Timers, NeverGetTheKeyOfAnOrderThatTookTheirPlace) {
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {{"/swap", "L"}});
  expect_charged("AL");
}

TEST_P(Format3Timers, LeaveNoTraceOfARehearsalNorSpoilTheWayBackFromACrash) {
  env_ = {"LEDGER=1"};
  Planner original = start();
  original.plan("1 A");
  run(original, 1s);
  EXPECT_EQ(original.driver.ask({"/crash"}).status, 500);
  EXPECT_EQ(original.driver.ask({"/health"}).body, "2 2 0");
}

TEST_P(Format3Timers, AreRehearsedAlikeHoweverTheRunningIsSliced) {
  env_ = {"LEDGER=1"};
  std::set<Bytes> hashes;
  for (const uint64_t budget : {uint64_t{1}, uint64_t{70'000}, UINT64_MAX}) {
    lives_ = 0;
    Planner life = start();
    life.driver.send({"/plan", "1 A"});
    std::vector<Output> outputs;
    for (VirtualTime horizon; horizon < VirtualTime(20ms);) {
      horizon += budget == 1 ? Duration(50us) : 20ms;
      while (!life.driver.replica().run(horizon, budget, outputs)) continue;
      if (budget == 1) life.driver.restore();
    }
    EXPECT_EQ(outputs.size(), 2);
    hashes.insert(encode(life.driver.snapshot()));
  }
  EXPECT_EQ(hashes.size(), 1);
}

TEST_P(Format3Timers, AreRehearsedAlikeInACopyHoweverTheRunningIsSliced) {
  env_ = {"LEDGER=1", "DATED=2", "WORK=1"};
  Planner original = start();
  original.plan("2000 A");
  const Bytes backup = original.driver.back_up();
  std::set<Bytes> hashes;
  for (const uint64_t budget : {uint64_t{1}, uint64_t{70'000}, UINT64_MAX}) {
    lives_ = 1;
    Planner copy = start(backup);
    copy.driver.replica().deliver(1, VirtualTime(20ms),
                                  SharedBytes(encode(Input(CallResult{1, {200}}))));
    std::vector<Output> outputs;
    for (VirtualTime horizon; horizon < VirtualTime(80ms);) {
      horizon += budget == 1 ? Duration(200us) : 80ms;
      while (!copy.driver.replica().run(horizon, budget, outputs)) continue;
      if (budget == 1) copy.driver.restore();
    }
    EXPECT_EQ(outputs.size(), 2);
    hashes.insert(encode(copy.driver.snapshot()));
  }
  EXPECT_EQ(hashes.size(), 1);
}

TEST_P(Format3Timers, ThatDrawForNoCallAreHardlySlowed) {
  env_ = {"DICE=1"};
  Planner life = start();
  life.driver.run_for(20s);
  EXPECT_GT(std::stoi(life.driver.ask({"/health"}).body.substr(4)), 18'500);
}

TEST_P(Format3Timers, KeepTheirKeysIfTheFormatRisesJustAfterARestore) {
  Planner original = start();
  original.plan("2000 A");
  original.driver.send({"/health"});
  Planner copy = start(original.driver.back_up());
  original.driver.send({"/health"});
  run(original);
  copy.driver.replica().raise_format(Format::kFourth);
  run(copy);
  copy.plan("0 C");
  run(copy);
  EXPECT_EQ(copy.answered, 4);
  expect_charged("AC");
}

TEST_P(Format3Timers, UseNoKeyAgainOnceTheFormatHasRisen) {
  Planner life = start();
  for (const char* order : {"10 A", "10 B", "10 C"}) {
    life.plan(order);
    run(life, 1s);
    life.driver.replica().raise_format(Format::kFourth);
  }
  expect_charged("ABC");
}

INSTANTIATE_TEST_SUITE_P(Keys, Format3Timers, testing::Values(0, 1, 2));

}  // namespace
}  // namespace tercet::replica
