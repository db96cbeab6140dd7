#include <map>

#include "guest/replica/engine_state.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

const Sent kCall{"/call", "http://issuer.test/"};

GuestSpec saver(std::vector<std::string> env = {}) {
  env.emplace_back("SAVE=");
  return usual_spec(std::move(env));
}

TEST(Upgrade, KeepsFilesKeysAndTheClockAndGivesTheNewSettings) {
  Driver driver("puppet", saver({"V=1"}));
  driver.ask({"/count", "", "key"});
  const int64_t random = driver.ask({"/random"}).number();
  const VirtualTime before = driver.now();
  EXPECT_EQ(driver.upgrade(saver({"V=2"})), "");
  driver.restore();
  EXPECT_EQ(driver.ask({"/env", "V"}).number(), 2);
  EXPECT_EQ(driver.ask({"/count"}).number(), 2);
  EXPECT_TRUE(driver.ask({"/count", "", "key"}).replayed);
  EXPECT_GT(driver.ask({"/now"}).number(), before.time_since_epoch().count());
  EXPECT_NE(driver.ask({"/random"}).number(), random);
}

TEST(Upgrade, ToALowerKeyLimitFreesTheRepliesThatNoLongerFit) {
  Driver driver("puppet");
  const auto ask = [&](int key) { return driver.ask({"/large/1000000", "", std::to_string(key)}); };
  const auto mebibytes_in_use = [&] {
    driver.restore();
    std::map<PageId, bool> is_used;
    for (const Delta& delta : driver.deltas()) {
      for (size_t at = 0; at < delta.pages.size(); ++at) {
        is_used[delta.pages[at]] = !is_zero_page(&delta.data[at * kPageSize]);
      }
    }
    return std::ranges::count_if(is_used, [](auto page) { return page.second; }) * kPageSize >> 20;
  };
  for (int key = 1; key <= 30; ++key) ask(key);
  ASSERT_GT(mebibytes_in_use(), 28u);
  GuestSpec next = usual_spec();
  next.key_limit = 2;
  ASSERT_EQ(driver.upgrade(next), "");
  EXPECT_TRUE(ask(29).replayed);
  EXPECT_LE(mebibytes_in_use(), 3u);
  EXPECT_TRUE(ask(30).replayed);
}

TEST(Upgrade, NeverTellsAGuestThatHasNotAskedToSave) {
  Driver driver("probe");
  driver.ask({"/"});
  GuestSpec next = usual_spec();
  next.module = "puppet";
  EXPECT_EQ(driver.upgrade(next), "");
  EXPECT_THAT(driver.outputs_of(OutputKind::kReply), SizeIs(1));
  driver.restore();
  EXPECT_EQ(driver.ask({"/count"}).number(), 1);
}

TEST(Upgrade, LetsTheOldProgramFinishWhileNewRequestsWaitInTheirOrder) {
  Driver driver("puppet", saver({"V=1"}));
  const InputId held = driver.send({"/hold"});
  driver.ask(kCall);
  driver.order_upgrade(saver({"V=2"}), driver.now());
  const InputId first = driver.send({"/count"});
  driver.run_for(1s);
  driver.restore();
  EXPECT_FALSE(driver.reply_to(first));

  driver.deliver(CallResult{1, {200, "", "release"}});
  const InputId second = driver.send({"/count"});
  EXPECT_EQ(driver.ask({"/env", "V"}).number(), 2);
  EXPECT_EQ(driver.reply_to(held).value().number(), 1);
  EXPECT_EQ(driver.reply_to(first).value().number(), 2);
  EXPECT_EQ(driver.reply_to(second).value().number(), 3);
}

TEST(Upgrade, ThatFailsLeavesTheOldProgramAsItWasAndSaysWhy) {
  const std::tuple<const char*, const char*, uint32_t, const char*> cases[] = {
      {"SAVE=call,mess,trap", "START=", 128, "the old program trapped: unreachable as it saved"},
      {"SAVE=mess,hang", "START=", 128, "the old program did not save within 10 s"},
      {"SAVE=call", "START=call,mess,trap", 128,
       "the new program trapped: unreachable as it started"},
      {"SAVE=", "START=mess,hang", 128, "the new program did not wait for an event within 10 s"},
      {"SAVE=call", "START=", 1, "the new program cannot start"},
      {"SAVE=", "START=", 5000, "memory-mib is 5000"}};
  for (const auto& [old_part, new_part, memory_mib, why] : cases) {
    Driver driver("puppet", usual_spec({old_part, "V=1"}));
    driver.ask({"/append/10"});
    GuestSpec next = usual_spec({new_part, "V=2"});
    next.memory_mib = memory_mib;
    const InputId waiting = driver.send({"/count"});
    EXPECT_THAT(driver.upgrade(next), HasSubstr(why));
    driver.restore();
    EXPECT_EQ(driver.ask({"/env", "V"}).number(), 1);
    EXPECT_EQ(driver.reply_to(waiting).value().number(), 2);
    EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
    EXPECT_THAT(driver.outputs_of(OutputKind::kCall), IsEmpty());
    EXPECT_EQ(driver.replica().lifecycle(), Lifecycle::kReady);
  }
}

TEST(Upgrade, HoldsCallsBackUntilItStandsAndUsesNoIdTwice) {
  Driver driver("puppet", usual_spec({"SAVE=call"}));
  driver.ask({"/count"});
  EXPECT_NE(driver.upgrade(usual_spec({"START=call,trap"})), "");
  driver.order_upgrade(usual_spec({"START=call,sleep"}), driver.now());
  driver.run_for(15ms);
  driver.restore();
  EXPECT_THAT(driver.outputs_of(OutputKind::kCall), IsEmpty());
  EXPECT_EQ(std::ranges::count(driver.replica().open_outputs(), OutputKind::kCall, &Output::kind),
            0);

  EXPECT_EQ(driver.ask(kCall).number(), 5);
  const std::vector<Output> calls = driver.outputs_of(OutputKind::kCall);
  ASSERT_THAT(calls, SizeIs(3));
  EXPECT_EQ(calls[0].id, 3);
  EXPECT_EQ(calls[0].at, driver.outputs_of(OutputKind::kUpgrade).back().at);
}

TEST(Upgrade, OfAGuestThatNeverFinishesNeedsForce) {
  GuestSpec spec = saver();
  spec.mips = 2;
  for (const char* target : {"/spin", "/hold"}) {
    Driver driver("puppet", spec);
    driver.ask({"/append/10"});
    const InputId stuck = driver.send({target});
    driver.run_for(100ms);
    EXPECT_THAT(driver.upgrade(spec), HasSubstr("did not finish what it had taken within 5 s"));
    EXPECT_THAT(driver.upgrade(usual_spec({"START=reply,trap"}), true), HasSubstr("trapped"));
    EXPECT_FALSE(driver.reply_to(stuck));

    EXPECT_EQ(driver.upgrade(spec, true), "");
    EXPECT_EQ(driver.ask({"/count"}).number(), 1);
    EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
    EXPECT_EQ(driver.reply_to(stuck).value().status, 502);
  }
}

TEST(Upgrade, ByForceRevivesAGuestThatIsHeld) {
  Driver driver("puppet", saver());
  driver.ask({"/append/10"});
  driver.ask({"/trap", "after a call"});
  EXPECT_THAT(driver.upgrade(saver()), HasSubstr("--force"));
  EXPECT_NE(driver.upgrade(usual_spec({"START=trap"}), true), "");
  EXPECT_EQ(driver.replica().lifecycle(), Lifecycle::kHalted);

  EXPECT_EQ(driver.upgrade(saver(), true), "");
  EXPECT_EQ(driver.replica().lifecycle(), Lifecycle::kReady);
  EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
  EXPECT_EQ(std::ranges::count(driver.replica().open_outputs(), OutputKind::kHalt, &Output::kind),
            0);
}

TEST(Upgrade, RaisesAndLowersLimitsEvenForAReplicaThatKnowsOnlyTheFirstSpec) {
  GuestSpec spec = saver();
  spec.memory_mib = 4;
  spec.data_mib = 1;
  Driver driver("puppet", spec);
  EXPECT_EQ(driver.ask({"/allocate/8000000"}).number(), 0);

  GuestSpec larger = spec;
  larger.memory_mib = 16;
  larger.data_mib = 4;
  EXPECT_EQ(driver.upgrade(larger), "");
  EXPECT_EQ(driver.ask({"/allocate/8000000"}).number(), 1);
  for (int mib = 1; mib <= 3; ++mib)
    EXPECT_EQ(driver.ask({"/append/1000000"}).number(), mib * 1'000'000);
  driver.restore();
  EXPECT_THAT(driver.upgrade(spec), HasSubstr("raise --data-mib"));

  larger.memory_mib = 4;
  EXPECT_EQ(driver.upgrade(larger), "");
  driver.restore();
  EXPECT_EQ(driver.ask({"/allocate/8000000"}).number(), 0);
  EXPECT_EQ(driver.ask({"/append/1"}).number(), 3'000'001);
}

TEST(Upgrade, IsObeyedOnceHoweverOftenItIsLogged) {
  Driver driver("puppet");
  driver.ask({"/count"});
  EXPECT_EQ(driver.upgrade(usual_spec()), "");
  driver.ask({"/count"});
  driver.replica().upgrade({revision_of(driver.replica().spec())}, driver.now());
  EXPECT_EQ(driver.ask({"/count"}).number(), 2);
}

TEST(Upgrade, KeepsThePaymentsLedger) {
  Driver driver("payments");
  driver.ask({"/authorize", R"({"account":1,"merchant":2,"amount":70})"});
  GuestSpec small = usual_spec();
  small.data_mib = 1;
  EXPECT_THAT(driver.upgrade(small), HasSubstr("raise --data-mib"));
  EXPECT_EQ(driver.upgrade(usual_spec({"BALANCE=5"})), "");
  EXPECT_EQ(driver.ask({"/capture", R"({"payment":1})"}).body,
            R"({"seq":2,"balance":999930,"merchant_balance":1000070})");
}

TEST(Upgrade, GivesTheOldProgramTheRoomToSaveThatTheNewOneIsToHave) {
  GuestSpec spec = usual_spec({"STATE_MIB=3"});
  spec.data_mib = 1;
  Driver driver("payments", spec);
  driver.ask({"/transfer", R"({"from":0,"to":1,"amount":7})"});
  EXPECT_THAT(driver.upgrade(spec), HasSubstr("as it saved"));

  spec.data_mib = 4;
  driver.order_upgrade(spec, driver.now());
  while (driver.replica().is_upgrading()) {
    driver.run_for(1ms);
    driver.restore();
  }
  EXPECT_EQ(driver.replica().spec().data_mib, 4);
  EXPECT_THAT(driver.ask({"/balance/1", "", "", "GET"}).body, HasSubstr("1000007"));
}

TEST(Upgrade, ThatFailsTakesThatRoomBack) {
  GuestSpec spec = usual_spec({"SAVE=mess"});
  spec.memory_mib = 4;
  spec.data_mib = 1;
  Driver driver("puppet", spec);
  driver.ask({"/append/1000000"});
  EXPECT_THAT(driver.upgrade(usual_spec({"START=trap"})), HasSubstr("as it started"));
  EXPECT_LT(driver.ask({"/append/100000"}).number(), 0);
  EXPECT_EQ(driver.ask({"/allocate/8000000"}).number(), 0);
}

// Has an upgrade refused while the guest works on this request.
Received ask_during_a_refusal(Driver& driver, const Sent& request) {
  GuestSpec impossible = usual_spec();
  impossible.memory_mib = 5000;
  const InputId id = driver.send(request);
  driver.run_for(50us);
  EXPECT_FALSE(driver.reply_to(id));
  EXPECT_NE(driver.upgrade(impossible), "");
  driver.run_for(1ms);
  return driver.reply_to(id).value();
}

TEST(Upgrade, ThatIsRefusedChangesNoAnsweredRequestInALaterReplay) {
  Driver driver("puppet", usual_spec());
  driver.ask({"/count"});
  const int64_t stamp = ask_during_a_refusal(driver, {"/stamp/100000"}).number();
  EXPECT_EQ(driver.ask({"/trap"}).status, 500);
  EXPECT_EQ(driver.ask({"/count"}).number(), stamp + 1);
}

// Its replay traps before it has appended.
InputId crash_with_a_spoilt_journal(Driver& driver) {
  driver.ask({"/count"});
  EXPECT_EQ(driver.ask({"/append/10"}).number(), 10);
  driver.edit_core([](Bytes& core) {
    EngineState state = decode<EngineState>(core).value();
    Bytes& journal = state.supervisor.savepoint.journal.records;
    journal.replace(journal.rfind("/count"), 6, "/trap/");
    core = encode(state);
  });
  const InputId crash = driver.send({"/trap", "after a nap"});
  driver.run_for(1ms);
  return crash;
}

TEST(Upgrade, AReplayThatFailsLeavesTheFilesAsTheyWereAtTheCrash) {
  for (const bool restarts : {false, true}) {
    GuestSpec spec = usual_spec();
    spec.restart_on_crash = restarts;
    Driver driver("puppet", spec);
    const InputId crash = crash_with_a_spoilt_journal(driver);
    driver.run_for(1s);
    driver.restore();
    EXPECT_EQ(driver.reply_to(crash).value().status, 502);
    EXPECT_THAT(driver.log(), HasSubstr("cannot be taken back"));
    if (!restarts) {
      ASSERT_EQ(driver.upgrade(spec, /*force=*/true), "");
    }
    EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
  }
}

TEST(Upgrade, ByForceThatIsUndoneStillLetsACrashCostOnlyItsRequest) {
  for (const char* failing : {"START=mess,trap", "START=call,mess,sleep,trap"}) {
    Driver driver("puppet", usual_spec());
    driver.ask({"/append/10"});
    const InputId crash = driver.send({"/trap", "after a mess and a nap"});
    driver.run_for(10ms);
    driver.order_upgrade(usual_spec({failing}), driver.now(), /*force=*/true);
    for (int moment = 0; moment < 60; ++moment) {
      driver.run_for(500us);
      driver.restore();
    }
    EXPECT_THAT(driver.upgrade(usual_spec({failing}), /*force=*/true), HasSubstr("trapped"));
    ASSERT_FALSE(driver.reply_to(crash));
    EXPECT_EQ(driver.ask({"/count"}).number(), 2);
    EXPECT_EQ(driver.reply_to(crash).value().status, 500);
    EXPECT_EQ(driver.ask({"/append/10"}).number(), 20);
  }
}

}  // namespace
}  // namespace tercet::replica
