#include "unit/guest/replica/driver.h"
#include "wasm_kit/text.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST(Crash, CostsOnlyItsRequestHoweverItComes) {
  for (const char* target : {"/trap", "/exit/3", "/stray"}) {
    Driver driver("puppet");
    driver.ask({"/append/10"});
    const InputId held = driver.send({"/hold"});
    EXPECT_EQ(driver.ask({target, "after a mess"}).status, 500);
    EXPECT_EQ(driver.ask({"/count"}).number(), 2);
    EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
    EXPECT_EQ(driver.ask({"/byte/0"}).number(), 'b');
    driver.ask({"/release"});
    EXPECT_EQ(driver.reply_to(held).value().status, 200);
    EXPECT_THAT(driver.outputs_of(OutputKind::kHalt), IsEmpty());
  }
}

TEST(Crash, IsRecordedUnderItsKey) {
  Driver driver("puppet");
  const Received first = driver.ask({"/trap", "", "key"});
  driver.restore();
  const Received repeat = driver.ask({"/trap", "", "key"});
  EXPECT_EQ(repeat.status, 500);
  EXPECT_EQ(repeat.body, first.body);
  EXPECT_TRUE(repeat.replayed);
  EXPECT_THAT(driver.outputs_of(OutputKind::kLog), SizeIs(1));
}

TEST(Crash, EmitsNothingASecondTimeAndKeepsWhatTheGuestReadFromItsClock) {
  Driver crashing("puppet"), calm("puppet");
  for (Driver* driver : {&crashing, &calm}) {
    for (const char* target : {"/random", "/print/2", "/call", "/sleep/1000", "/count"}) {
      driver->send({target, "http://issuer.test/"});
    }
  }
  EXPECT_EQ(crashing.ask({"/trap"}).status, 500);
  calm.run_for(1s);
  EXPECT_THAT(crashing.log(), testing::StartsWith(calm.log() + "[tercet: the guest trapped"));
  EXPECT_EQ(crashing.outputs_of(OutputKind::kCall), calm.outputs_of(OutputKind::kCall));
  EXPECT_THAT(crashing.outputs_of(OutputKind::kReply), SizeIs(6));
  EXPECT_EQ(crashing.ask({"/count"}).number(), 2);
}

TEST(Crash, PausesForAFixedTimeHoweverMuchIsReplayed) {
  const auto pause_after = [](int requests) {
    Driver driver("puppet");
    for (int sent = 0; sent < requests; ++sent) driver.ask({"/count"});
    const VirtualTime answered = driver.ask({"/trap"}).at;
    EXPECT_EQ(driver.ask({"/count"}).number(), requests + 1);
    return answered - driver.outputs_of(OutputKind::kLog).back().at;
  };
  const Duration pause = pause_after(0);
  EXPECT_GE(pause, 5ms);
  for (const int requests : {1, 50, 1000}) EXPECT_LE(abs(pause_after(requests) - pause), 2ns);
}

// It changes a table of that size and waits. It passes over two requests, and traps on the third.
Duration pause_with_a_table_of(size_t entries, bool repeats_clocks = false) {
  const Bytes wasm = wasm::kit::assemble(fmt::format(R"((module
      (import "tercet" "wait" (func $wait (param i64) (result i32)))
      (table $table 0 funcref)
      (func $take (drop (call $wait (i64.const -1))))
      (func (export "_start")
        (drop (table.grow $table (ref.null func) (i32.const {})))
        (call $take) (call $take) (call $take) unreachable)))",
                                                     entries));
  Driver driver(load_program(wasm).value(), usual_spec(), {});
  driver.run_for(1s);
  const VirtualTime sent = driver.now();
  driver.send({"/"});
  driver.run_for(1us);
  if (repeats_clocks) driver.replica().set_clocks({usual_spec().born});
  driver.send({"/"});
  const Received crashed = driver.ask({"/"});
  EXPECT_EQ(crashed.status, 500);
  return crashed.at - sent;
}

TEST(Crash, CostsAGuestMoreIfItsProcessIsLargeToSave) {
  EXPECT_GT(pause_with_a_table_of(130'000) - pause_with_a_table_of(1), 500us);
}

// Each checkpoint repeats the setting, and those follow the hosts' pace.
TEST(Crash, CostsNoMoreAfterAClockSettingThatChangesNothing) {
  EXPECT_EQ(pause_with_a_table_of(130'000, true), pause_with_a_table_of(130'000));
}

TEST(Crash, IsContainedByAReplicaThatWasRestoredInTheMiddleOfTheRequest) {
  Driver driver("payments", usual_spec({"MAY_CRASH=1"}));
  driver.ask({"/transfer", R"({"from":0,"to":1,"amount":7})"});
  const InputId crash =
      driver.send({"/transfer", "{" + std::string(500'000, ' ') + R"("crash":1})"});
  for (int stops = 0; !driver.reply_to(crash); ++stops) {
    driver.run_for(200us);
    driver.restore();
  }
  EXPECT_EQ(driver.reply_to(crash)->status, 500);
  EXPECT_EQ(driver.ask({"/balance/0", "", "", "GET"}).body,
            R"({"seq":2,"balance":999993,"held":0})");
}

TEST(Crash, HoldsAGuestThatHasRepliedOrCalledOrWasOnAResult) {
  Driver replied("puppet", usual_spec({"SAVE="}));
  replied.ask({"/call", "http://issuer.test/"});
  replied.deliver(CallResult{1, {200, "", "trap"}});
  EXPECT_EQ(replied.ask_and_dismiss({"/count"}).status, 503);
  EXPECT_EQ(replied.replica().lifecycle(), Lifecycle::kHalted);

  Driver called("puppet");
  called.ask({"/append/10"});
  EXPECT_EQ(called.ask({"/trap", "after a call"}).status, 502);
  EXPECT_THAT(called.log(), HasSubstr("It is held"));
}

TEST(Crash, ThatCannotBeUndoneRestartsOnItsFilesOnlyIfAsked) {
  GuestSpec spec = usual_spec();
  spec.restart_on_crash = true;
  Driver driver("puppet", spec);
  driver.ask({"/append/10", "", "key"});
  const InputId held = driver.send({"/hold"});
  EXPECT_EQ(driver.ask({"/trap", "after a call"}).status, 502);
  EXPECT_EQ(driver.reply_to(held).value().status, 502);
  EXPECT_EQ(driver.replica().lifecycle(), Lifecycle::kReady);

  driver.deliver(CallResult{1, {200, "", "trap"}});  // The program that made it has gone.
  EXPECT_EQ(driver.ask({"/count"}).number(), 1);
  EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
  EXPECT_TRUE(driver.ask({"/append/10", "", "key"}).replayed);
  EXPECT_EQ(driver.ask({"/call", "http://issuer.test/"}).number(), 2);
}

TEST(Crash, GivesAStackTraceWithNames) {
  Driver driver("payments", usual_spec({"MAY_CRASH=1"}));
  driver.ask({"/transfer", R"({"crash":1})"});
  EXPECT_THAT(driver.log(), testing::ContainsRegex("trapped: unreachable.*\n"
                                                   "  in crash_in_mid_transfer\n.*  in _start"));
}

TEST(Log, KeepsItsEndForANewGateway) {
  Driver driver("puppet");
  for (int round = 0; round < 10; ++round) {
    driver.ask({"/print/100", std::string(200, 'x')});
    driver.run_for(1s);
  }
  driver.restore();
  const std::vector<Output> kept = driver.replica().open_outputs();
  const std::vector<Output> all = driver.outputs_of(OutputKind::kLog);
  EXPECT_THAT(kept, SizeIs(testing::AllOf(testing::Gt(100), testing::Lt(400))));
  EXPECT_EQ(kept, std::vector(all.end() - kept.size(), all.end()));
}

}  // namespace
}  // namespace tercet::replica
