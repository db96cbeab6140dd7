// A pause of the cluster uses up no timer of a calling guest, and its backlog fails nothing.
#include "common/exchange/long_work.h"
#include "guest/work/open_calls.h"
#include "guest/work/open_requests.h"
#include "guest/work/request_brake.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec spec_for_pauses(std::vector<std::string> env = {}) {
  GuestSpec spec = usual_spec(std::move(env));
  spec.calls.value.open_calls = 1024;
  return spec;
}

void run_held(Driver& driver, Duration span) {
  driver.replica().hold({driver.now(), driver.now() + span});
  driver.run_for(span);
}

// How far its monotonic clock is behind virtual time, in whole milliseconds.
int64_t milliseconds_stood(Driver& driver) {
  const Received reply = driver.ask({"/now"});
  return (reply.at.time_since_epoch() - Duration(reply.number()) + 500us) / 1ms;
}

TEST(HeldClock, StandsOnlyWhileACallIsOpenAndNeverCatchesUp) {
  Driver driver("puppet", spec_for_pauses());
  run_held(driver, 1s);
  EXPECT_EQ(milliseconds_stood(driver), 0);
  driver.send({"/call", "http://a/"});
  driver.replica().hold({driver.now(), driver.now() + 5s});
  driver.run_for(2s);
  driver.deliver(CallResult{1, {200}});
  driver.run_for(1min);
  EXPECT_EQ(milliseconds_stood(driver), 2000);
  const Received calendar = driver.ask({"/calendar"});
  EXPECT_LT(abs(WallTime(Duration(calendar.number())) - usual_spec().born -
                calendar.at.time_since_epoch()),
            1ms);
}

TEST(HeldClock, GoesOnForAProgramThatSpinsOnItOnceEveryResultHasCome) {
  GuestSpec spec = spec_for_pauses();
  if (!format_rules::awaits_rest(spec.format)) GTEST_SKIP();
  spec.mips = 10;
  Driver driver("puppet", spec);
  driver.ask({"/call/2", "http://a/"});
  const InputId spin = driver.send({"/watch/10000000"});
  driver.replica().hold({driver.now(), driver.now() + 1min});
  driver.run_for(200ms);
  driver.deliver(CallResult{1, {200}});
  driver.run_for(200ms);
  driver.restore();
  EXPECT_FALSE(driver.reply_to(spin));
  driver.deliver(CallResult{2, {200}});
  driver.run_for(LongWork::kLongestGap + 11ms);
  EXPECT_TRUE(driver.reply_to(spin));
}

TEST(HeldClock, DoesNotStandForAWebhook) {
  for (const Format format : {Format::kFourth, Format::kFifth}) {
    GuestSpec spec = spec_for_pauses();
    spec.format = format;
    Driver driver("jobber", spec);
    const auto wakes_while_held = [&] {
      const InputId nap = driver.send({"/doze"});
      run_held(driver, 1s);
      const bool has_woken = driver.reply_to(nap).has_value();
      driver.run_for(1s);
      return has_woken;
    };
    driver.ask({"/hook"});
    driver.run_for(10ms);
    ASSERT_EQ(driver.outputs_of(OutputKind::kCall).size(), 1);
    EXPECT_TRUE(wakes_while_held());
    driver.ask({"/chain", "1"});
    EXPECT_FALSE(wakes_while_held());
  }
}

TEST(HeldClock, PutsATimeoutOffByTheSpanEvenAcrossASnapshot) {
  Driver driver("puppet", spec_for_pauses({"TIMEOUT_NS=500000000"}));
  driver.ask({"/call", "http://a/"});
  driver.run_for(100ms);
  run_held(driver, 5min);
  driver.restore();
  run_held(driver, 5min);
  driver.run_for(390ms);
  EXPECT_EQ(driver.log(), "");
  driver.run_for(20ms);
  EXPECT_EQ(driver.log(), "timed out\n");
}

TEST(HeldClock, StandsUntilARestoreOnlyIfACallIsOpen) {
  Driver original("puppet", spec_for_pauses({"TIMEOUT_NS=500000000"}));
  original.run_for(100ms);
  Driver idle = original.successor(10min);
  idle.run_for(10ms);
  EXPECT_EQ(idle.log(), "timed out\n");

  original.ask({"/call", "http://a/"});
  Driver caller = original.successor(10min);
  caller.run_for(490ms);
  EXPECT_EQ(caller.log(), "");
  caller.run_for(20ms);
  EXPECT_EQ(caller.log(), "timed out\n");
  EXPECT_LT(Duration(caller.ask({"/now"}).number()), 1s);
  EXPECT_GT(WallTime(Duration(caller.ask({"/calendar"}).number())), usual_spec().born + 10min);
}

TEST(HeldClock, DoesNotStandUntilARestoreForAWebhook) {
  Driver original("jobber", spec_for_pauses());
  original.ask({"/hook"});
  original.run_for(10ms);
  ASSERT_EQ(original.outputs_of(OutputKind::kCall).size(), 1);
  const Sent nap{.target = "/doze", .key = "nap"};
  const InputId id = original.send(nap);
  original.run_for(1ms);
  ASSERT_FALSE(original.reply_to(id));
  EXPECT_LT(original.successor(10min).ask(nap).at, VirtualTime(1ms));
}

TEST(HeldClock, WakesNoWaitInThePastThatEndsBetweenASpanAndASkip) {
  Driver driver("puppet", spec_for_pauses());
  driver.ask({"/call", "http://a/"});
  driver.send({"/sleep/5000000"});
  driver.send({"/now"});
  run_held(driver, 1s);
  const size_t replies = driver.outputs_of(OutputKind::kReply).size();
  // As a host does when a new gateway skips: it holds, reaches the same horizon again, and skips.
  const VirtualTime horizon = driver.now();
  driver.replica().hold({horizon + 32ms, horizon + 2s});
  driver.run_for(0s);
  EXPECT_EQ(driver.outputs_of(OutputKind::kReply).size(), replies);
  driver.replica().skip_to(horizon + 2s);
  driver.run_for(3s);
  const auto all = driver.outputs_of(OutputKind::kReply);
  ASSERT_EQ(all.size(), replies + 2);
  EXPECT_GE(all[replies].at, horizon + 2s);
}

TEST(HeldClock, DoesNotShowWhereASpanWasCut) {
  const auto state_after = [](Duration piece) {
    Driver driver("puppet", spec_for_pauses({"TIMEOUT_NS=3000000"}));
    for (const Sent& request : std::vector<Sent>{{"/call", "http://a/"},
                                                 {"/stamp/200000"},
                                                 {"/large/99999"},
                                                 {"/now"},
                                                 {"/trap"},
                                                 {"/sleep/5"},
                                                 {"/now"}})
      driver.send(request);
    while (driver.now() < VirtualTime(21ms)) run_held(driver, piece);
    driver.run_for(20ms);
    EXPECT_EQ(driver.outputs_of(OutputKind::kReply).size(), 7u);
    return driver.snapshot();
  };
  const Digest whole = state_after(21ms);
  for (const Duration piece : {7000us, 100us, 3us}) EXPECT_EQ(state_after(piece), whole);
}

TEST(HeldClock, LetsACrashBeUndoneBeforeInAndAfterASpan) {
  Driver driver("puppet", spec_for_pauses());
  driver.ask({"/call", "http://a/"});
  for (int round = 0; round < 12; ++round) {
    const int64_t stamp = driver.ask({"/stamp/10"}).number();
    if (round % 3 == 1) driver.replica().hold({driver.now(), driver.now() + round * 1ms});
    EXPECT_EQ(driver.ask({"/trap"}).status, 500);
    EXPECT_EQ(driver.ask({"/count"}).number(), stamp + 1);
  }
}

// Answers each call `latency` after it sees it, until no more come.
void serve_all_calls(Driver& driver, Duration latency) {
  for (size_t answered = 0;;) {
    driver.run_for(latency);
    const size_t made = driver.outputs_of(OutputKind::kCall).size();
    if (made == answered) return;
    while (answered < made) driver.deliver(CallResult{++answered, {200}});
  }
}

TEST(RequestBrake, LetsAParkedBacklogThroughHoweverSlowThePartnerIs) {
  Driver driver("checkout", spec_for_pauses({"ISSUER_URL=http://a/"}));
  std::vector<InputId> orders(1500);
  for (InputId& order : orders) order = driver.park({"/charge", R"({"card":1,"amount":5})"});
  driver.run_for(10s);
  driver.replica().recall(driver.now());
  driver.run_for(1s);
  driver.restore();
  serve_all_calls(driver, 20s);
  for (const InputId order : orders) ASSERT_EQ(driver.reply_to(order).value().status, 200);
}

std::vector<InputId> send_orders(Driver& driver, size_t count) {
  std::vector<InputId> orders(count);
  for (InputId& order : orders) order = driver.send({"/charge", R"({"card":1,"amount":5})"});
  return orders;
}

TEST(RequestBrake, FailsNoneOfItsOwnQueueWhileASlowPartnerAnswers) {
  Driver driver("checkout", spec_for_pauses({"ISSUER_URL=http://a/"}));
  driver.run_for(1min);
  const std::vector<InputId> orders = send_orders(driver, 3000);
  driver.run_for(1s);
  driver.deliver(CallResult{1, {200}});
  driver.run_for(1s);
  driver.restore();
  serve_all_calls(driver, 8s);
  for (const InputId order : orders) ASSERT_EQ(driver.reply_to(order).value().status, 200);
}

TEST(RequestBrake, FailsNoRetryThatFollowsAPauseWhileAFormerGatewayIsAwaited) {
  Driver driver("checkout", spec_for_pauses({"ISSUER_URL=http://a/"}));
  run_held(driver, 1min);
  driver.run_for(100ms);
  const std::vector<InputId> orders = send_orders(driver, 1500);
  serve_all_calls(driver, 8s);
  for (const InputId order : orders) ASSERT_EQ(driver.reply_to(order).value().status, 200);
}

TEST(RequestBrake, TakesNeitherTimeoutsNorAnswersToNewerCallsForSignsOfLife) {
  Driver driver("checkout", spec_for_pauses({"ISSUER_URL=http://a/"}));
  driver.run_for(1min);
  const std::vector<InputId> orders = send_orders(driver, 1500);
  driver.run_for(1s);
  driver.deliver(CallResult{1, {0}});
  driver.deliver(CallResult{200, {200}});
  driver.run_for(RequestBrake::kPatience);
  EXPECT_TRUE(driver.reply_to(orders.back()));
}

TEST(RequestBrake, LeavesRoomForRequestsThatMakeManyCalls) {
  Driver driver("puppet", spec_for_pauses());
  for (int order = 0; order < 50; ++order) driver.send({"/call/100", "http://a/"});
  serve_all_calls(driver, 100ms);
  EXPECT_EQ(driver.outputs_of(OutputKind::kCall).size(), 5000u);
}

TEST(RequestBrake, DoesNotLetAHungPartnerStopTheWholeGuest) {
  Driver driver("puppet", spec_for_pauses());
  EXPECT_LT(driver.ask({"/call/2000", "http://a/"}).number(), 0);
  EXPECT_EQ(driver.outputs_of(OutputKind::kCall).size(), 1024);
  EXPECT_LT(driver.ask({"/count"}).at, VirtualTime(4s));
  const VirtualTime sent = driver.now();
  EXPECT_LT(driver.ask({"/count"}).at - sent, 1ms);
  EXPECT_EQ(driver.log(), "");
}

TEST(RequestBrake, WaitsAgainAfterAPauseForCallsThatNobodyAwaitsOnlyIfNearlyFull) {
  for (const int calls : {600, 900}) {
    GuestSpec spec = spec_for_pauses();
    spec.format = Format::kFifth;
    Driver driver("puppet", spec);
    driver.ask({fmt::format("/call/{}", calls), "http://a/"});
    driver.run_for(2s);
    run_held(driver, 2s);
    const VirtualTime sent = driver.now();
    EXPECT_EQ(driver.ask({"/count"}).at - sent > 1ms, calls == 900);
  }
}

void run_with_late_outputs(Driver& driver, int times) {
  for (; times > 0; --times) {
    driver.run_for(2s);
    run_held(driver, 100ms);
  }
}

TEST(RequestBrake, DoesNotLetAHungPartnerStopAGuestWhoseOutputsAreOftenLate) {
  if (!RequestBrake::counts_pauses(spec_for_pauses().format)) GTEST_SKIP();
  Driver driver("puppet", spec_for_pauses());
  driver.ask({"/call/900", "http://a/"});
  for (int each = 0; each < 5; ++each) {
    const VirtualTime sent = driver.now();
    const InputId request = driver.send({"/count"});
    run_with_late_outputs(driver, 2);
    driver.restore();
    ASSERT_TRUE(driver.reply_to(request));
    EXPECT_LE(driver.reply_to(request)->at - sent, RequestBrake::kPatience + 201ms);
  }
}

TEST(RequestBrake, FindsThatAPartnerHangsThoughOutputsAreOftenLateAndRequestsAwaitIt) {
  if (!RequestBrake::counts_pauses(spec_for_pauses().format)) GTEST_SKIP();
  Driver driver("checkout", spec_for_pauses({"ISSUER_URL=http://a/"}));
  driver.run_for(1min);
  const std::vector<InputId> orders = send_orders(driver, 1500);
  run_with_late_outputs(driver, 4);
  EXPECT_FALSE(driver.reply_to(orders.back()));
  run_with_late_outputs(driver, 4);
  EXPECT_TRUE(driver.reply_to(orders.back()));
}

TEST(RequestBrake, DoesNotShowWhereAPauseWasCut) {
  const auto state_after = [](Duration piece) {
    Driver driver("checkout", spec_for_pauses({"ISSUER_URL=http://a/"}));
    driver.run_for(1min);
    send_orders(driver, 600);
    for (const Duration pause : {300ms, 1200ms, 600ms, 3000ms}) {
      driver.run_for(1400ms);
      send_orders(driver, 100);
      const VirtualTime end = driver.now() + pause;
      while (driver.now() < end) run_held(driver, std::min(piece, end - driver.now()));
    }
    driver.run_for(20s);
    return driver.snapshot();
  };
  EXPECT_EQ(state_after(1min), state_after(70ms));
}

TEST(RequestBrake, GivesNoOpenRequestUpWhileAResultMayAnswerIt) {
  Driver driver("puppet", spec_for_pauses());
  driver.ask({"/call/2", "http://a/"});
  const InputId oldest = driver.send({"/hold"});
  for (size_t more = 0; more < OpenCalls::limits_of(spec_for_pauses()).requests + 99; ++more)
    driver.send({"/hold"});
  driver.run_for(30s);
  EXPECT_FALSE(driver.reply_to(oldest));
  for (const uint64_t call : {1, 2}) {
    driver.deliver(CallResult{call, {200, "", "release"}});
    driver.run_for(1s);
  }
  EXPECT_EQ(driver.ask({"/count"}).number(),
            OpenCalls::limits_of(spec_for_pauses()).requests + 101);
}

}  // namespace
}  // namespace tercet::replica
