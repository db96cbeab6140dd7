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
    spec.born = born_ + lives_ * 1h;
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
    life.driver.deliver(CallResult{output.id, {200, "", said_}});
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

  // The backup has the first call of J1 open, and the original never hears its result. It takes J2,
  // whose second call is like that of J1, and charges that.
  void restore_after_a_like_order(const std::string& first) {
    Planner original = start();
    original.plan(first);
    original.driver.run_for(100ms);
    original.answered = 1;
    const Bytes backup = original.driver.back_up();
    original.plan("500 J2");
    run(original);
    EXPECT_EQ(deeds_, (std::multiset<std::string>{"authorize J2", "capture J"}));
    Planner copy = start(backup);
    run(copy);
    EXPECT_EQ(copy.answered, 2);
  }

  std::vector<std::string> env_;
  WallTime born_ = usual_spec().born;
  int lives_ = 0;
  std::string said_ = "done";  // By the partner.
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

TEST_P(Format3Timers, NeverGetTheKeyOfAnotherOrderThatBeginsWithTheSameCall) {
  env_ = {"TOKEN=1"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {{"/swap", "L"}});
  expect_charged("AL");
}

TEST_P(Format3Timers, NeverGetTheKeyOfAnotherOrderThoughTheSameFirstCallHasAKey) {
  for (const char* token : {"TOKEN=2", "TOKEN=3"}) {
    env_ = {token};
    deeds_.clear();
    Planner original = start();
    original.plan("2000 A");
    restore_after(original, {{"/swap", "L"}});
    expect_charged("AL");
  }
}

TEST_P(Format3Timers, NeverGetTheKeyOfAnotherOrderThoughARunDrawsAllItsKeysFirst) {
  env_ = {"AT_ONCE=1"};
  Planner original = start();
  for (int i = 0; i < 20; ++i) original.plan(fmt::format("2000 {}", i));
  restore_after(original, {{"/swap", "L"}});
  EXPECT_EQ(deeds_.count("authorize 0"), 1);
  EXPECT_EQ(deeds_.count("authorize 19"), 1);
  EXPECT_EQ(deeds_.count("authorize L"), 1);
}

TEST_P(Format3Timers, KeepAKeyThatIsDrawnAfterAFirstCall) {
  env_ = {"TOKEN=3"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {{"/health"}});
  expect_charged("A");
}

TEST_P(Format3Timers, KeepAKeyThatIsDrawnBeforeAFirstCallThoughTheSecondHoldsTheTime) {
  if (GetParam() != 1) return;
  env_ = {"TOKEN=1", "STAMP=1"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {});
  expect_charged("A");
}

TEST_P(Format3Timers, KeepTheKeyOfALaterCallIfTheBackupHasTheFirstOpen) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1"};
  Planner original = start();
  original.plan("50 A");
  original.driver.run_for(100ms);
  restore_after(original, {});
  expect_charged("A");
}

TEST_P(Format3Timers, KeepTheirKeysIfTheCopyTakesThemInAnotherOrderOrOneAtATime) {
  for (const std::vector<std::string>& env : {std::vector<std::string>{}, {"SERIAL=1"}}) {
    env_ = env;
    deeds_.clear();
    Planner original = start();
    for (const char* order : {"3000 B", "2000 A", "4000 C"}) original.plan(order);
    restore_after(original, {});
    expect_charged("ABC");
  }
}

TEST_P(Format3Timers, KeepTheirKeysIfTheCopyBeginsWithOneThatNoForecastReaches) {
  Planner original = start();
  original.plan("4000 Z");
  for (int i = 0; i < 100; ++i) original.plan(fmt::format("{} {}", 2000 + 10 * i, i));
  restore_after(original, {});
  EXPECT_EQ(deeds_.size(), 2 * 101);
}

TEST_P(Format3Timers, KeepTheirKeysBehindATickThatDraws) {
  env_ = {"TICK=100", "JITTER=1"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {});
  expect_charged("A");
}

TEST_P(Format3Timers, KeepTheirKeysThoughATickHasUsedUpItsRehearsals) {
  env_ = {"TICK=10", "JITTER=100000"};
  Planner original = start();
  for (const char* order : {"4000 A", "4100 B", "4200 C"}) original.plan(order);
  restore_after(original, {});
  expect_charged("ABC");
}

TEST_P(Format3Timers, KeepADrawnKeyForACallWithTheTimeThatIsManyTicksAway) {
  if (GetParam() != 1) return;
  env_ = {"TICK=10", "DATED=1"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {});
  expect_charged("A");
}

TEST_P(Format3Timers, KeepTheirKeysThoughARequestIsParkedInTheBackup) {
  Planner original = start();
  original.plan("2000 A");
  original.driver.park({"/health"}, Format::kThird);
  restore_after(original, {});
  expect_charged("A");
}

TEST_P(Format3Timers, ThatANewRequestPlansHaveNewKeysThoughTheirCallsAreAlike) {
  Planner original = start();
  original.plan("2000 A");
  const Bytes backup = original.driver.back_up();
  original.plan("2500 A");
  run(original);

  Planner copy = start(backup);
  copy.driver.send({"/plan", "0 A"});
  run(copy);
  expect_charged("AAA");
}

TEST_P(Format3Timers, ThatAreNotYetDueAtTheRestoreHaveNewKeys) {
  Planner original = start();
  original.plan("3602000 A");
  const Bytes backup = original.driver.back_up();
  original.plan("500 A");
  run(original);

  Planner copy = start(backup);
  run(copy);
  expect_charged("AA");
}

// Only a call with a key in its header can be repeated, here and in the other tests with RETRY.
TEST_P(Format3Timers, ThatAreNotYetDueHaveNewKeysThoughAJobRepeatsItsCallMeanwhile) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1"};
  Planner original = start();
  for (const char* order : {"3602000 A", "0 J"}) original.plan(order);
  const Bytes backup = original.driver.back_up();
  original.plan("500 A");
  run(original);

  Planner copy = start(backup);
  copy.driver.run_for(3s);
  run(copy);
  expect_charged("AAJ");
}

TEST_P(Format3Timers, ThatFallDueWhileAJobComputesHaveNewKeys) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1", "TICK=10", "WORK=50"};
  Planner original = start();
  for (const char* order : {"3600130 A", "0 J"}) original.plan(order);
  const Bytes backup = original.driver.back_up();
  original.plan("500 A");
  run(original);

  Planner copy = start(backup);
  run(copy);
  EXPECT_EQ(deeds_.count("authorize A"), 2);
}

TEST_P(Format3Timers, KeepTheirKeysIfTheOriginalFindsThemDueInAJobsPoll) {
  env_ = {"WORK=50"};
  Planner original = start();
  original.plan("130 A");
  restore_after(original, {{"/plan", "0 J"}});
  expect_charged("AJ");
}

TEST_P(Format3Timers, LeaveAJobItsKeysIfItGoesStraightOnFromARepeatedCall) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1", "TICK=10"};
  Planner original = start();
  original.plan("0 J");
  restore_after(original, {});
  expect_charged("J");
}

TEST_P(Format3Timers, ThatFallDueWhileAJobWaitsHaveNewKeys) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1", "PAUSE=50"};
  Planner original = start();
  for (const char* order : {"3600130 A", "0 J"}) original.plan(order);
  const Bytes backup = original.driver.back_up();
  run(original, 1s);
  original.plan("500 A");
  run(original);

  Planner copy = start(backup);
  run(copy);
  EXPECT_EQ(deeds_.count("authorize A"), 2);
  EXPECT_EQ(deeds_.count("capture A"), 2);
  EXPECT_EQ(deeds_.count("authorize J"), 1);
}

TEST_P(Format3Timers, ThatSetThemselvesAgainHaveNewKeysFromTheSecondRoundOn) {
  env_ = {"AGAIN=300"};
  Planner original = start();
  original.plan("2000 A");
  const Bytes backup = original.driver.back_up();
  run(original);
  Planner copy = start(backup);
  run(copy);
  EXPECT_GT(copy.answered, 10);
  EXPECT_EQ(deeds_.size(), original.answered + copy.answered - 2);
}

TEST_P(Format3Timers, KeepADrawnKeyAfterAnInputThoughALaterCallHoldsTheDay) {
  if (GetParam() != 1) return;
  env_ = {"DATED=4"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {{"/health"}});
  expect_charged("A");
}

TEST_P(Format3Timers, NeverGetTheKeyOfAnEarlierPeriodsBill) {
  if (GetParam() != 1) return;
  env_ = {"PERIOD=3600"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {{"/health"}});
  EXPECT_EQ(deeds_.size(), 3);
}

TEST_P(Format3Timers, NeverGetTheKeyOfAnEarlierPeriodsBillThoughTheOriginalTookNoInput) {
  if (GetParam() != 1) return;
  env_ = {"PERIOD=1"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {});
  EXPECT_EQ(deeds_.size(), 3);
}

// The original bills the day just after midnight, and the copy an hour later.
TEST_P(Format3Timers, KeepTheKeyOfABillThatFallsDueAsItsPeriodBegins) {
  env_ = {"PERIOD=86400"};
  born_ = std::chrono::ceil<std::chrono::days>(born_) - 1h - 2s;
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {});
  EXPECT_EQ(deeds_.size(), 2);
}

TEST_P(Format3Timers, NeverGiveAJobThatWaitsTheKeyOfALikeOrder) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1", "BRIEF=1", "PAUSE=30"};
  for (const char* first : {"0 J1", "50 J1"}) {
    deeds_.clear();
    restore_after_a_like_order(first);
    EXPECT_EQ(deeds_.count("capture J"), 2);
  }
}

TEST_P(Format3Timers, NeverGiveARequestsJobTheKeyOfALikeOrder) {
  if (GetParam() != 1) return;
  env_ = {"RETRY=1", "BRIEF=1"};
  restore_after_a_like_order("0 J1");
  EXPECT_EQ(deeds_.count("capture J"), 2);
}

TEST_P(Format3Timers, NeverGetTheKeyOfAnotherOrderThatAResultNames) {
  if (GetParam() != 1) return;
  env_ = {"TOKEN=1", "NAMED=1"};
  Planner original = start();
  original.plan("2000 A");
  const Bytes backup = original.driver.back_up();
  original.driver.send({"/health"});
  said_ = "L";
  run(original);
  said_ = "A";
  Planner copy = start(backup);
  run(copy);
  expect_charged("AL");
}

// The copy asks for B's token where the original asked for A's.
TEST_P(Format3Timers, NeverGetTheKeyOfAnotherOrderThoughALaterCallHoldsTheTime) {
  if (GetParam() != 1) return;
  env_ = {"TOKEN=3", "DATED=1"};
  Planner original = start();
  for (const char* order : {"3000 B", "2000 A"}) original.plan(order);
  restore_after(original, {});
  EXPECT_EQ(deeds_.count("capture A"), 1);
  EXPECT_EQ(deeds_.count("capture B"), 1);
}

TEST_P(Format3Timers, KeepADrawnKeyThoughTheirCallHoldsTheTime) {
  if (GetParam() != 1) return;
  env_ = {"DATED=1"};
  Planner original = start();
  original.plan("2000 A");
  restore_after(original, {});
  EXPECT_EQ(deeds_.count("authorize A"), 1);
}

TEST_P(Format3Timers, KeepTheirKeysIfTheCopyFindsThemDueWithoutWaiting) {
  Planner original = start();
  original.plan("2000 A");
  original.driver.send({"/health"});
  restore_after(original, {{"/health"}});
  expect_charged("A");
}

TEST_P(Format3Timers, KeepTheirKeysThroughABackupOfTheCopy) {
  Planner original = start();
  original.plan("2000 A");
  const Bytes backup = original.driver.back_up();
  original.driver.send({"/health"});
  run(original);
  Planner copy = start(start(backup).driver.back_up());
  run(copy);
  EXPECT_EQ(copy.answered, 2);
  expect_charged("A");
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
