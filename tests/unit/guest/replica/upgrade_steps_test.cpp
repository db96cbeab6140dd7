// What ends each step of an upgrade, and what an upgrade may lose: docs/upgrades.md.
#include "unit/guest/replica/driver.h"

namespace tercet::replica::steps {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using Env = std::vector<std::string>;

constexpr UpgradeTerms kUsualTerms{.discards_memory = true};
constexpr UpgradeTerms kAtLook{.discards_memory = true, .done_at = DoneAt::kLook};

// Slow, so that its seconds are soon over.
GuestSpec spec_with(Env env) {
  GuestSpec spec = usual_spec(std::move(env));
  spec.mips = 10;
  return spec;
}

GuestSpec server_with(const std::string& style, Env env = {}) {
  env.push_back("STYLE=" + style);
  GuestSpec spec = spec_with(std::move(env));
  spec.listen = true;
  return spec;
}

// It has counted to 1.
Driver counting(const std::string& guest, const GuestSpec& spec, UpgradeTerms terms = kUsualTerms) {
  Driver driver(guest, spec);
  driver.set_terms(terms);
  driver.run_for(100ms);
  driver.ask({"/count"});
  return driver;
}

int64_t next_count(Driver& driver) { return driver.ask({"/count"}).number(); }
size_t calls_of(const Driver& driver) { return driver.outputs_of(OutputKind::kCall).size(); }

TEST(UpgradeSteps, NoNumberOfPollsEndsASave) {
  for (const char* how :
       {"LOOKS_BEFORE_IT_SAVES=1", "LOOKS_AS_IT_SAVES=1", "SPINS_AS_IT_SAVES=1"}) {
    for (const char* threads : {"UNUSED=", "STDIN_NEVER_BLOCKS=1"}) {
      const GuestSpec spec = server_with("poll", {how, threads});
      Driver server = counting("server", spec);
      EXPECT_EQ(server.upgrade(spec), "") << how;
      EXPECT_EQ(next_count(server), 2) << how;
    }
  }
}

TEST(UpgradeSteps, NoNumberOfPollsEndsAStart) {
  for (const char* how : {"LOOKS_AS_IT_STARTS=1000", "COLLECTS_AS_IT_STARTS=8000"}) {
    Driver server = counting("server", server_with("poll"));
    EXPECT_THAT(server.upgrade(server_with("poll", {how})), HasSubstr("as it started"));
    EXPECT_EQ(next_count(server), 2);
  }
}

// Each has saved and is back at its usual work, or else never blocks.
struct Poller {
  std::string style;
  Env env;
};
class PollingServer : public testing::TestWithParam<Poller> {
 protected:
  static void expect_a_quick_upgrade(Driver& server, const GuestSpec& spec, int saved) {
    const VirtualTime began = server.now();
    EXPECT_EQ(server.upgrade(spec), "");
    EXPECT_LT(server.outputs_of(OutputKind::kUpgrade).back().at - began, 1s);
    EXPECT_EQ(next_count(server), GetParam().style == "poll" ? saved + 1 : 1);
    EXPECT_EQ(calls_of(server), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(
    Shapes, PollingServer,
    testing::ValuesIn(std::vector<Poller>{
        {"poll", {"AFTER_SAVING=0"}},
        {"poll", {"SLEEPS_AFTER_SAVING=1"}},
        {"poll", {"SLEEPS_AFTER_SAVING=1", "HAS_THREADS=1"}},
        {"poll", {"SLEEPS_AFTER_SAVING=1", "CLOSES_STDIN=1"}},
        {"poll", {"CALLS_AFTER_SAVING=1000"}},
        {"poll", {"CALLS_AFTER_SAVING=100000", "LEAVES_IT_OPEN=1"}},
        {"poll", {"CALLS_AFTER_SAVING=100000", "LEAVES_IT_OPEN=1", "AWAITS_RESULTS=1"}},
        {"poll", {"PAYS_AFTER_SAVING=1"}},
        {"spin", {}},
        {"spin", {"CHORE=5000"}},
        {"spin", {"REST=1000"}},
        {"spin", {"STDIN_NEVER_BLOCKS=1", "REST=1000", "CHORE=5000"}},
        {"spin", {"WAITS_ONCE=1"}}}),
    [](const auto& shape) { return std::to_string(shape.index); });

TEST_P(PollingServer, IsRefusedHarmlesslyUntilItsTenantSaysThatAPollIsTheEnd) {
  const GuestSpec spec = server_with(GetParam().style, GetParam().env);
  Driver server = counting("server", spec);
  EXPECT_THAT(server.upgrade(spec), HasSubstr("--done-at look"));
  EXPECT_EQ(next_count(server), 2);
  server.set_terms(kAtLook);
  expect_a_quick_upgrade(server, spec, 2);
}

TEST(UpgradeSteps, AProgramThatSaysItHasSavedRunsNoFurther) {
  for (const char* after : {"AFTER_SAVING=0", "CALLS_AFTER_SAVING=1000", "PAYS_AFTER_SAVING=1"}) {
    const GuestSpec spec = server_with("poll", {"LOOKS_AS_IT_SAVES=1", after});
    Driver server = counting("signaller", spec);
    EXPECT_EQ(server.upgrade(spec), "") << after;
    EXPECT_EQ(next_count(server), 2);
    EXPECT_EQ(calls_of(server), 0);
  }
}

TEST(UpgradeSteps, ASaveThatCallsAfterAPollNeedsDoneAtExit) {
  const GuestSpec spec = server_with("poll", {"PAYS_AFTER_SAVING=1"});
  Driver server = counting("server", spec);
  EXPECT_THAT(server.upgrade(spec), HasSubstr("--done-at exit"));
  server.set_terms({.discards_memory = true, .done_at = DoneAt::kExit});
  EXPECT_EQ(server.upgrade(spec), "");
  EXPECT_EQ(calls_of(server), 10);
}

TEST(UpgradeSteps, ASaveThatWritesAfterAPollAndDoesNotExitIsUndone) {
  const GuestSpec spec = server_with("poll", {"LOOKS_AS_IT_SAVES=1", "AFTER_SAVING=-1"});
  Driver server = counting("server", spec);
  server.order_upgrade(spec, server.now());
  while (server.replica().is_upgrading()) {
    server.run_for(2ms);
    server.restore();
  }
  EXPECT_THAT(server.log(), HasSubstr("wrote to its files"));
  EXPECT_EQ(next_count(server), 2);
}

TEST(UpgradeSteps, ANewProgramNeverPollsInVainForAHeldCall) {
  const GuestSpec next = server_with("close", {"CALLS_AS_IT_STARTS=1", "READY_AT_ONCE=1"});
  Driver silent = counting("server", server_with("close"));
  EXPECT_THAT(silent.upgrade(next), HasSubstr("tercet_ready"));
  EXPECT_EQ(calls_of(silent), 0);
  silent.set_terms(kAtLook);
  Driver signalling = counting("signaller", server_with("close"));
  for (Driver* server : {&silent, &signalling}) {
    server->order_upgrade(next, server->now());
    server->run_for(1s);
    ASSERT_EQ(calls_of(*server), 1);
    server->deliver(CallResult{server->outputs_of(OutputKind::kCall)[0].id, {.status = 200}});
    EXPECT_EQ(next_count(*server), 1);
  }
}

TEST(UpgradeSteps, ToListenIsNotToBeReadyForAProgramThatSaysSo) {
  Driver server = counting("signaller", server_with("close"));
  EXPECT_THAT(server.upgrade(server_with("close", {"WAITS_ONCE=1", "THEN_FAILS=1"})),
              HasSubstr("as it started"));
  EXPECT_EQ(next_count(server), 2);
}

TEST(UpgradeSteps, AProgramThatWarmsUpTakesOverWhenItSaysSoOrIsGivenTheTime) {
  const GuestSpec next = server_with("close", {"WARMS_UP=12000", "READY_AT_ONCE=1"});
  EXPECT_EQ(counting("signaller", server_with("close")).upgrade(next), "");
  Driver silent = counting("server", server_with("close"));
  EXPECT_THAT(silent.upgrade(next), HasSubstr("--time-limit"));
  silent.set_terms({.discards_memory = true, .time_limit = 15s});
  EXPECT_EQ(silent.upgrade(next), "");
}

TEST(UpgradeSteps, AJobThatPollsIsNeverCutShort) {
  for (const char* how : {"UNUSED=", "FINE_SLICES=1"}) {
    const GuestSpec spec = server_with("close", {how});
    Driver server = counting("server", spec);
    server.ask({"/collect/7000"});
    EXPECT_THAT(server.upgrade(spec), HasSubstr("did not finish"));
    EXPECT_EQ(server.upgrade(spec), "");
    EXPECT_EQ(next_count(server), 3);
  }
}

TEST(UpgradeSteps, BusyWorkersBarNoUpgradeOfAProgramThatStopsThem) {
  const GuestSpec spec = server_with("close", {"STDIN_NEVER_BLOCKS=1", "STOPS=1"});
  Driver server = counting("signaller", spec);
  server.ask({"/collect/1000000"});
  EXPECT_EQ(server.upgrade(spec), "");
  EXPECT_EQ(next_count(server), 3);
}

TEST(UpgradeSteps, AProgramThatIsStoppingGetsItsResultsAndGetsThemAgainIfThatIsUndone) {
  for (const bool fails : {false, true}) {
    Driver server = counting("signaller", server_with("poll", {"STOPS=1", "BOOKS_AS_IT_SAVES=1"}));
    server.ask({"/forget"});
    const GuestSpec next = server_with("poll", {fails ? "THEN_FAILS=1" : "UNUSED="});
    server.order_upgrade(next, server.now());
    server.run_for(7s);
    const InputId waiting = server.send({"/count"});
    server.deliver(CallResult{1, {.status = 200}});
    size_t owed = 0;
    for (int moment = 0; moment < 400; ++moment) {
      server.run_for(250us);
      if (moment % 10 == 0) server.restore();
      owed += !server.replica().is_upgrading() && !server.replica().is_settled();
    }
    EXPECT_EQ(server.reply_to(waiting).value().number(), fails ? 3 : 203);
    EXPECT_EQ(owed > 0, fails);
  }
}

TEST(UpgradeSteps, AGuestWithOnlyACallOpenIsNotRefusedForBeingAtWorkJustAtTheLimit) {
  const GuestSpec spec = spec_with({"TIMEOUT_NS=300000"});
  for (Duration delay = 0us; delay < 500us; delay += 50us) {
    Driver driver = counting("puppet", spec);
    driver.ask({"/call", "http://issuer.test/"});
    driver.set_terms({.discards_memory = true, .time_limit = 20ms + delay});
    EXPECT_EQ(driver.upgrade(spec), "");
  }
}

TEST(UpgradeSteps, AFinishingServersRepliesStayWithheld) {
  for (const bool keeps_running : {false, true}) {
    // In the second script the bad request is first read after the order.
    for (const char* script : {"SCRIPT=ar1ar2s1c1s2", "SCRIPT=ar1ac1r2s1s2"}) {
      const GuestSpec spec = server_with("close", {script});
      Driver server("server", spec);
      const InputId good = server.send({"/count"}), bad = server.send({"/crash"});
      server.run_for(30ms);
      server.set_terms({.keeps_running = keeps_running, .discards_memory = true});
      EXPECT_EQ(server.upgrade(spec), "");
      server.run_for(1s);
      EXPECT_EQ(server.reply_to(good).value().number(), 1);
      EXPECT_EQ(server.reply_to(bad).value().status, 500);
    }
  }
}

TEST(UndoneResults, AreDeliveredAgainOnceFromASnapshotOfAnyMoment) {
  const GuestSpec spec = server_with("keep-alive");
  Driver plain("server", spec), restored("server", spec);
  for (Driver* server : {&plain, &restored}) {
    for (int call = 0; call < 2; ++call) server->ask({"/forget"});
    const InputId first = server->send({"/take-and-crash/2"});
    const InputId second = server->send({"/take-and-crash/1"});
    for (uint64_t moment = 0; moment < 100; ++moment) {
      if (moment == 10 || moment == 20) server->deliver(CallResult{moment / 10, {.status = 200}});
      server->run_for(500us);
      server == &restored ? server->restore() : server->snapshot();
    }
    EXPECT_EQ(server->reply_to(first).value().status, 500);
    EXPECT_EQ(server->reply_to(second).value().status, 500);
    EXPECT_EQ(server->ask({"/events"}).number(), 2);
  }
  EXPECT_EQ(restored.snapshot(), plain.snapshot());
}

TEST(UndoneResults, OneThatCrashesTheGuestItselfStillHoldsIt) {
  Driver driver = counting("puppet", spec_with({}));
  driver.ask({"/call", "http://issuer.test/"});
  driver.send({"/hold"});
  driver.deliver(CallResult{1, {200, "", "trap"}});
  driver.run_for(1s);
  EXPECT_EQ(driver.replica().lifecycle(), Lifecycle::kHalted);
  EXPECT_TRUE(driver.replica().is_settled());
}

TEST(CheckingInput, LeavesARequestThatCanBeUndoneAloneForTwoSeconds) {
  Driver server = counting("signaller", server_with("close"));
  const InputId busy = server.send({"/check"});
  server.run_for(500ms);
  EXPECT_EQ(next_count(server), 3);
  EXPECT_NEAR(server.reply_to(busy).value().number(), 2500, 20);
}

TEST(UnsavedMemory, GoesOnlyIfItsTenantSaysSo) {
  const GuestSpec next = spec_with({"V=2"});
  Driver driver = counting("puppet", spec_with({}), {.keeps_running = true});
  driver.restore();
  EXPECT_THAT(driver.upgrade(next), HasSubstr("--discard-memory"));
  EXPECT_EQ(next_count(driver), 2);
  driver.set_terms({.discards_memory = true});
  EXPECT_EQ(driver.upgrade(next), "");
  // This program has yet to serve.
  driver.set_terms({});
  EXPECT_EQ(driver.upgrade(next), "");
  EXPECT_EQ(next_count(driver), 1);
  EXPECT_NE(driver.upgrade(next), "");
  EXPECT_EQ(driver.upgrade(next, /*force=*/true), "");
}

TEST(UnsavedMemory, NeedsNoLeaveOnceTheGuestSaves) {
  const GuestSpec next = spec_with({"V=2"});
  EXPECT_EQ(counting("puppet", spec_with({"SAVE="}), {}).upgrade(next), "");
}

TEST(UnsavedMemory, IsGuardedThoughTheGuestHasAnEmptyFile) {
  Driver driver = counting("puppet", spec_with({}), {});
  ASSERT_EQ(driver.ask({"/append/0"}).number(), 0);
  EXPECT_THAT(driver.upgrade(spec_with({})), HasSubstr("--discard-memory"));
}

TEST(UnsavedMemory, IsGuardedAfterARestoreAndInAGuestOfAnEarlierFormat) {
  GuestSpec old = spec_with({});
  old.format = Format::kThird;
  Driver raised = counting("puppet", old, {});
  Driver restored("puppet", spec_with({}), raised.back_up());
  for (Driver* driver : {&raised, &restored}) {
    driver->set_terms({});
    EXPECT_THAT(driver->upgrade(spec_with({"V=2"})), HasSubstr("--discard-memory"));
    driver->set_terms({.keeps_running = true});
    EXPECT_EQ(driver->upgrade(spec_with({})), "");
    EXPECT_EQ(next_count(*driver), 2);
  }
}

TEST(NewSettings, TakeEffectInTheMidstOfARequestAndOfACall) {
  GuestSpec spec = spec_with({});
  spec.memory_mib = 4;
  spec.data_mib = 1;
  spec.mips = 100;
  Driver driver = counting("puppet", spec, {.keeps_running = true});
  driver.ask({"/call", "http://issuer.test/"});
  const int64_t slow = driver.ask({"/burn/1000000"}).number();
  const InputId running = driver.send({"/burn/1000000"});
  driver.run_for(1ms);
  spec.memory_mib = 16;
  spec.data_mib = 4;
  spec.mips = 400;
  spec.rate_limit = 5;
  EXPECT_EQ(driver.upgrade(spec), "");
  EXPECT_FALSE(driver.reply_to(running));
  driver.restore();
  EXPECT_EQ(next_count(driver), 2);
  EXPECT_LT(driver.ask({"/burn/1000000"}).number(), slow / 3);
  EXPECT_EQ(driver.ask({"/allocate/8000000"}).number(), 1);
  driver.ask({"/append/1000000"});
  EXPECT_EQ(driver.ask({"/append/1000000"}).number(), 2'000'000);
  EXPECT_EQ(driver.ask({"/trap", "after a mess"}).status, 500);
  EXPECT_EQ(calls_of(driver), 1);
}

TEST(NewSettings, DoNotReviveAGuestThatIsHeld) {
  Driver driver = counting("puppet", spec_with({}), {.keeps_running = true});
  driver.ask({"/trap", "after a call"});
  EXPECT_THAT(driver.upgrade(spec_with({})), HasSubstr("only as it is revived"));
  EXPECT_EQ(driver.replica().lifecycle(), Lifecycle::kHalted);
}

TEST(NewSettings, MayComeAtAnyMomentOfACrashAndItsUndoing) {
  GuestSpec spec = spec_with({});
  Driver driver = counting("puppet", spec, {.keeps_running = true});
  int count = 1;
  for (Duration delay = 1us; delay < 100ms; delay = delay * 3 / 2) {
    const InputId crash = driver.send({"/trap", "after a mess"});
    driver.run_for(delay);
    ++spec.memory_mib;
    EXPECT_EQ(driver.upgrade(spec), "");
    EXPECT_EQ(next_count(driver), ++count);
    EXPECT_EQ(driver.reply_to(crash).value().status, 500);
  }
}

TEST(NewSettings, DoNotChangeWhatTheReplayOfACrashRepeats) {
  GuestSpec spec = spec_with({});
  spec.data_mib = 1;
  spec.mips = kMipsPerCore;
  Driver driver = counting("puppet", spec, {.keeps_running = true});
  driver.ask({"/append/1048576"});
  driver.ask({"/burn/2000000"});
  ASSERT_LT(driver.ask({"/append/10"}).number(), 0);
  const InputId crash = driver.send({"/trap", "after a nap"});
  driver.run_for(10ms);
  spec.data_mib = 2;
  EXPECT_THAT(driver.upgrade(spec), IsEmpty());
  driver.restore();
  EXPECT_EQ(driver.ask({"/append/1"}).number(), 1048577);
  EXPECT_EQ(driver.reply_to(crash).value().status, 500);
}

}  // namespace
}  // namespace tercet::replica::steps
