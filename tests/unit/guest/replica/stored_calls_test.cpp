// Stored calls, and the requests that await their bookings. tests/cluster/guests/payer.c is driven.
#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/exchange/unsent_call.h"
#include "guest/process/costs.h"
#include "guest/work/awaiting_requests.h"
#include "unit/guest/replica/juggler.h"

namespace tercet::replica::stored {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr ByteView kApproved = "1 answered 200 0 [note] [] yes\n";

GuestSpec settings(std::vector<std::string> env = {}) {
  env.emplace_back("BANK=http://bank/");
  GuestSpec spec = usual_spec(std::move(env));
  spec.format = Format::kSixth;
  spec.restart_on_crash = true;
  return spec;
}

TEST(StoredCalls, AModuleThatCanMakeOneNeedsFormat6) {
  EXPECT_EQ(least_format_for(*program_named("stored_caller")), Format::kSixth);
}

class Payer : public Driver {
 public:
  explicit Payer(GuestSpec spec = settings(), ByteView origin = {})
      : Driver("driven_payer", std::move(spec), origin) {}

  std::vector<Output> calls() const { return outputs_of(OutputKind::kCall); }
  // Its call has then left.
  InputId pay(const std::string& name, const std::string& key = "") {
    const InputId request = send({"/pay", name, key});
    run_for(100ms);
    return request;
  }
  void end(uint64_t call, const Response& result = {200, "", "yes"}) {
    deliver(CallResult{call, result, /*is_of_webhook=*/true});
    run_for(100ms);
  }
  std::string booked(const std::string& name) { return ask({"/get", "booked/" + name}).body; }
};

TEST(StoredCalls, OneIsSentOnceAndItsClientGetsTheBooking) {
  Payer shop;
  const InputId request = shop.pay("a", "key"), repeat = shop.pay("a", "key");
  ASSERT_THAT(shop.calls(), SizeIs(1));
  const Output output = shop.calls()[0];
  const Call call = decode<Call>(output.payload.view()).value();
  EXPECT_EQ(call.request.method, "POST");
  EXPECT_EQ(call.request.body, "a");
  // A key among them would tell the gateway that a repeat is safe.
  EXPECT_EQ(call.request.headers, "Card: 4242\r\n");
  EXPECT_TRUE(call.is_webhook);  // So its result stops no output while a seat is down.
  EXPECT_FALSE(shop.reply_to(request));

  shop.restore();
  shop.end(1);
  shop.end(1, {500});  // Each gateway that placed it brings a result.
  const Received reply = shop.reply_to(request).value();
  EXPECT_EQ(std::tie(reply.status, reply.headers, reply.body),
            std::tuple(200, "Location: /a\r\n", kApproved));
  EXPECT_EQ(shop.reply_to(repeat).value().body, kApproved);
  EXPECT_TRUE(shop.ask({"/pay", "a", "key"}).replayed);
  shop.run_for(1h);
  EXPECT_THAT(shop.calls(), SizeIs(1));
  EXPECT_EQ(shop.booked("a"), kApproved);
}

// The savepoint from before them all is still in use, so the undoing repeats their edits.
TEST(StoredCalls, AndWebhooksEndNoSavepointAndOutliveACrashThatIsUndone) {
  Payer shop;
  const InputId request = shop.pay("a");
  shop.ask({"/hook", "news"});
  shop.run_for(10ms);
  shop.pay("b");
  ASSERT_THAT(shop.calls(), SizeIs(3));
  shop.end(1), shop.end(2);
  shop.restore();
  const auto repeats = [] { return probe_count("replica: repeated an edit of the agenda"); };
  const uint64_t before = repeats();
  EXPECT_EQ(shop.ask({"/doomed", "c"}).status, 500);
  EXPECT_EQ(repeats() - before, 5);
  shop.end(3);
  shop.run_for(1h);
  EXPECT_THAT(shop.calls(), SizeIs(3));
  EXPECT_EQ(shop.reply_to(request).value().body, kApproved);
  EXPECT_EQ(shop.booked("a"), kApproved);
  EXPECT_EQ(shop.booked("b"), kApproved);
}

TEST(StoredCalls, AndWebhooksLeaveAsFastAsTheyAreCommittedThoughRequestsAlwaysWait) {
  Payer shop;
  InputId last = 0;
  for (int i = 0; i < 500; ++i) {
    shop.send({"/store", "a"});
    last = shop.send({"/hook", "news"});
  }
  shop.run_for(1s);
  const VirtualTime all_taken = shop.reply_to(last).value().at;
  EXPECT_GE(
      std::ranges::count_if(shop.calls(), [&](const Output& call) { return call.at <= all_taken; }),
      999);
}

TEST(StoredCalls, LeaveTwiceAsOftenAtTwiceTheSpeed) {
  const auto time_to_send = [](uint32_t mips) {
    GuestSpec spec = settings();
    spec.mips = mips;
    Payer shop(spec);
    for (int i = 0; i < 2000; ++i) shop.send({"/store", "a"});
    shop.run_for(1s);
    return shop.calls().at(1999).at - shop.calls().at(999).at;
  };
  EXPECT_GE(time_to_send(kMipsPerCore), 1000 * guest::cost::kCall - guest::cost::kCallsAhead);
  EXPECT_LE(time_to_send(2 * kMipsPerCore), 600 * guest::cost::kCall);
}

TEST(StoredCalls, EachOutcomeIsToldApart) {
  Payer shop;
  const InputId declined = shop.pay("a");
  shop.pay("b"), shop.pay("c");
  shop.end(1, {402, "Why: poor\r\n", "no"});
  shop.end(2, unsent_call("refused"));
  shop.end(3, {.body = "no response in time"});
  EXPECT_EQ(shop.reply_to(declined).value().status, 402);
  EXPECT_EQ(shop.booked("a"), "1 answered 402 0 [note] [Why: poor\r\n] no\n");
  EXPECT_EQ(shop.booked("b"), "1 not-sent 0 0 [note] [] refused\n");
  EXPECT_EQ(shop.booked("c"), "1 unknown 0 0 [note] [] no response in time\n");
}

TEST(StoredCalls, AResponseIsCutToItsRoomAndItsBodyGoesFirst) {
  Payer shop(settings({"ROOM=10"}));
  shop.pay("a"), shop.pay("b"), shop.pay("c");
  shop.end(1, {200, "A: 1\r\n", "0123456789+"});
  shop.end(2, {200, "A: 1\r\n", "0123456789"});
  shop.end(3, {200, "A: 1\r\nB: 2\r\n", "012"});
  EXPECT_EQ(shop.booked("a"), "1 answered 200 1 [note] [] 0123456789\n");
  EXPECT_EQ(shop.booked("b"), "1 answered 200 0 [note] [] 0123456789\n");
  EXPECT_EQ(shop.booked("c"), "1 answered 200 0 [note] [A: 1\r\n] 012\n");
}

TEST(StoredCalls, TwoOfOneNameHaveAResultEach) {
  Payer shop;
  shop.pay("a"), shop.pay("a");
  shop.deliver(CallResult{1, {200, "", "yes"}});
  shop.end(2);
  EXPECT_EQ(shop.booked("a"), Bytes(kApproved) + Bytes(kApproved));
}

TEST(StoredCalls, OneThatIsMalformedFailsItsCommit) {
  EXPECT_THAT(Payer().ask({"/nowhere", "a"}).body, HasSubstr("is not allowed"));
  EXPECT_EQ(Payer().ask({"/store", std::string(257, 'n')}).status, 503);
  EXPECT_EQ(Payer(settings({"TIMEOUT_MS=60001"})).ask({"/store", "a"}).status, 503);
  EXPECT_EQ(Payer(settings({"ROOM=262145"})).ask({"/store", "a"}).status, 503);
  EXPECT_EQ(Payer(settings({"TIMEOUT_MS=60000", "ROOM=262144"})).ask({"/store", "a"}).status, 200);
}

TEST(StoredCalls, NoneLeavesForARequestThatIsUndone) {
  Payer shop;
  EXPECT_EQ(shop.ask({"/doomed", "a"}).status, 500);
  shop.run_for(1h);
  EXPECT_THAT(shop.calls(), IsEmpty());
}

TEST(StoredCalls, ARequestWhoseCallHasLeftIsNotUndone) {
  Payer shop;
  EXPECT_EQ(shop.ask({"/doomed?late", "a"}).status, 502);
  shop.run_for(1s);
  shop.end(1);
  EXPECT_THAT(shop.calls(), SizeIs(1));
  EXPECT_EQ(shop.booked("a"), kApproved);
}

TEST(StoredCalls, AResultThatComesAsARequestCrashesIsNotUndoneWithIt) {
  GuestSpec spec = settings();
  spec.restart_on_crash = false;
  Payer shop(spec);
  const InputId request = shop.pay("a"), crash = shop.send({"/dither"});
  shop.run_for(10ms);
  shop.end(1);
  EXPECT_EQ(shop.reply_to(crash).value().status, 500);
  EXPECT_EQ(shop.reply_to(request).value().body, kApproved);
}

TEST(StoredCalls, ARestartLosesNeitherTheCallNorItsClient) {
  Payer shop;
  const InputId request = shop.pay("a");
  shop.send({"/crash"});
  shop.run_for(1s);
  shop.end(1);
  EXPECT_THAT(shop.log(), HasSubstr("It starts again"));
  EXPECT_EQ(shop.reply_to(request).value().body, kApproved);
}

TEST(StoredCalls, AnUpgradeWaitsForNeitherAndTheNewProgramBooks) {
  Payer shop;
  const InputId request = shop.pay("a");
  const VirtualTime began = shop.now();
  EXPECT_EQ(shop.upgrade(settings({"VERSION=2"})), "");
  EXPECT_LT(shop.now() - began, 200ms);
  shop.end(1);
  EXPECT_EQ(shop.reply_to(request).value().body, "2 answered 200 0 [note] [] yes\n");
}

TEST(StoredCalls, AResultAtAnyMomentOfAnUpgradeIsBookedOnceByAProgramThatStays) {
  for (const bool is_broken : {false, true}) {
    for (Duration delay = 0ms; delay < 20ms; delay += 250us) {
      Payer shop;
      const InputId first = shop.pay("a"), second = shop.pay("b");
      shop.deliver(CallResult{1, {200, "", "yes"}});
      shop.order_upgrade(settings({is_broken ? "BROKEN=1" : "SOUND=1", "VERSION=2"}), shop.now());
      shop.run_for(delay);
      shop.end(2);
      shop.run_for(3s);
      for (const auto& [name, request] : {std::pair("a", first), {"b", second}}) {
        EXPECT_THAT(shop.booked(name), testing::MatchesRegex(is_broken ? "1[^\n]*\n" : "[^\n]*\n"));
        EXPECT_EQ(shop.reply_to(request).value().body, shop.booked(name));
      }
      EXPECT_THAT(shop.calls(), SizeIs(2));
    }
  }
}

TEST(StoredCalls, AHaltedGuestKeepsItsResultsThroughABackupUntilItIsRevived) {
  GuestSpec spec = settings();
  spec.restart_on_crash = false;
  Payer shop(spec);
  const InputId request = shop.pay("a");
  shop.ask({"/crash"});
  shop.end(1);
  shop.run_for(1h);
  EXPECT_EQ(shop.replica().lifecycle(), Lifecycle::kHalted);
  EXPECT_EQ(shop.reply_to(request).value().status, 202);
  Payer restored(continued(spec), shop.back_up());
  for (Payer* each : {&shop, &restored}) {
    EXPECT_EQ(each->upgrade(settings(), /*force=*/true), "");
    each->run_for(1s);
    EXPECT_EQ(each->booked("a"), kApproved);
  }
}

TEST(StoredCalls, ABookingThatCrashesComesAgain) {
  Payer shop(settings({"VERSION=faulty"}));
  shop.pay("a");
  shop.end(1);
  shop.run_for(5s);
  EXPECT_EQ(shop.upgrade(settings()), "");
  shop.run_for(10s);
  EXPECT_EQ(shop.booked("a"), kApproved);
}

TEST(StoredCalls, AContinuationTakesOverTheCallAndItsClientsKey) {
  Payer shop;
  shop.pay("a", "key");
  Driver successor = shop.successor(1min);
  const InputId repeat = successor.send({"/pay", "a", "key"});
  successor.run_for(1s);
  successor.deliver(CallResult{1, {200, "", "yes"}});
  successor.run_for(1s);
  EXPECT_EQ(successor.reply_to(repeat).value().body, kApproved);
  EXPECT_THAT(successor.outputs_of(OutputKind::kCall), IsEmpty());
}

TEST(StoredCalls, ABackupHoldsMegabytesOfRequestsThatAwaitThem) {
  Payer shop(settings({"ROOM=100"}));
  const auto name = [](int number) { return fmt::format("{:n<250}", number); };
  for (int each = 0; each < 5000; ++each) shop.send({"/pay", name(each)});
  shop.run_for(3s);
  ASSERT_THAT(shop.calls(), SizeIs(5000));
  Payer restored(settings(), shop.back_up());
  restored.run_for(3s);
  EXPECT_THAT(restored.booked(name(4999)), HasSubstr("1 unknown 0"));
}

TEST(StoredCalls, ARestoreThatCannotKnowBooksUnknownAndNeverNotSent) {
  GuestSpec spec = settings();
  spec.calls.value.open_calls = 4;
  Payer shop(spec);
  for (const char* name : {"a", "b", "c", "d"}) shop.pay(name);
  ASSERT_THAT(shop.calls(), SizeIs(3));
  spec.born += 1min;
  spec.archive.value.restored_as = RestoredAs::kFork;
  Payer fork(spec, shop.back_up());
  fork.run_for(1s);
  EXPECT_THAT(fork.booked("a"), HasSubstr("1 unknown 0"));
  ASSERT_THAT(fork.calls(), SizeIs(1));
  fork.end(4, unsent_call("refused"));  // The original may have sent it since.
  EXPECT_THAT(fork.booked("d"), HasSubstr("1 unknown 0"));
  fork.pay("e");
  fork.end(5, unsent_call("refused"));
  EXPECT_THAT(fork.booked("e"), HasSubstr("1 not-sent 0"));
}

TEST(StoredCalls, OneThatIsHeldForHoursIsNeitherSentAgainNorGivenUp) {
  Payer shop;
  shop.pay("a");
  shop.run_for(5h);
  EXPECT_EQ(shop.booked("a"), "");
  shop.end(1);
  EXPECT_EQ(shop.booked("a"), kApproved);
  EXPECT_THAT(shop.calls(), SizeIs(1));
}

TEST(StoredCalls, NoneStopsTheGuestsClock) {
  Payer shop;
  shop.pay("a");
  shop.replica().hold({shop.now(), shop.now() + 1h});
  EXPECT_EQ(shop.ask({"/nap"}).status, 200);
}

TEST(StoredCalls, ThousandsAreOpenToOneOriginAndTheRestWaitForTheLimit) {
  GuestSpec spec = settings();
  spec.calls.value.open_calls = 4000;
  Payer shop(spec);
  for (int each = 0; each < 3100; ++each) shop.send({"/store", std::to_string(each)});
  shop.run_for(5s);
  EXPECT_THAT(shop.calls(), SizeIs(3000));
  for (int call = 1; call <= 100; ++call) shop.deliver(CallResult{uint64_t(call), {200}});
  shop.run_for(1s);
  EXPECT_THAT(shop.calls(), SizeIs(3100));
}

TEST(StoredCalls, AFullStoreRefusesNewOnesAndBooksTheOpenOnceThereIsRoom) {
  GuestSpec spec = settings({"ROOM=5000"});
  spec.data_mib = 1;
  Payer shop(spec);
  constexpr int kOpen = 40;
  for (int each = 1; each <= kOpen; ++each) shop.pay(std::to_string(each));
  shop.ask({"/fill"});
  EXPECT_THAT(shop.ask({"/pay", "more"}).body, HasSubstr("the store is full"));
  for (int each = 1; each <= kOpen; ++each) shop.end(each, {200, "", Bytes(5000, 'r')});
  shop.restore();
  shop.ask({"/empty"});
  shop.run_for(1min);
  for (int each = 1; each <= kOpen; ++each) {
    EXPECT_EQ(shop.booked(std::to_string(each)),
              "1 answered 200 0 [note] [] " + Bytes(5000, 'r') + "\n");
  }
  EXPECT_THAT(shop.calls(), SizeIs(kOpen));
}

TEST(StoredCalls, AFullStoreDoesNotRefuseOneThatMayShareItsCommitWithABooking) {
  GuestSpec spec = settings();
  spec.data_mib = 1;
  Payer shop(spec);
  const InputId request = shop.send({"/plain"});
  shop.run_for(1s);
  shop.ask({"/fill"});
  shop.end(1);
  EXPECT_EQ(shop.reply_to(request).value().status, 200);
  EXPECT_THAT(shop.calls(), SizeIs(2));
  EXPECT_EQ(shop.ask({"/store", "refused"}).status, 503);
}

TEST(StoredCalls, OneThatNeedsNoRoomLeavesANearlyFullStore) {
  GuestSpec spec = settings({"ROOM=100000"});
  spec.data_mib = 1;
  Payer shop(spec);
  while (shop.ask({"/store", "a"}).status == 200) continue;
  shop.run_for(1s);
  const size_t before = shop.calls().size();
  shop.send({"/free", "b"});
  shop.run_for(1s);
  EXPECT_THAT(shop.calls(), SizeIs(before + 1));
}

TEST(Awaiting, EndsWithThe202JustBeforeTheReplyTimeout) {
  GuestSpec spec = settings();
  spec.calls.value.reply_timeout = 30s;
  Payer shop(spec);
  const InputId request = shop.send({"/await?200", "late"});
  shop.run_for(1min);
  const Received reply = shop.reply_to(request).value();
  EXPECT_EQ(std::tie(reply.status, reply.headers, reply.body), std::tuple(202, "", "pending"));
  EXPECT_LT(std::chrono::abs(reply.at - VirtualTime(29s)), 100ms);
}

TEST(Awaiting, TheValueComesWithoutTheHeadersThatDescribeThePendingBody) {
  const ByteView headers = "Content-Encoding: gzip\r\nSet-Cookie: a=b\r\netag: \"1\"\r\n";
  const Bytes given = Bytes(headers) + "Tercet-Await: outcome\r\n";
  auto waiter = AwaitingRequests::Waiter::from_reply(1, {202, given, "packed"});
  EXPECT_EQ(waiter.accepted().headers, headers);
  EXPECT_EQ(waiter.answered("approved", "200").headers, "Set-Cookie: a=b\r\n");
}

TEST(Awaiting, AnOutageDoesNotUseUpItsTime) {
  Payer shop;
  const InputId request = shop.pay("a");
  shop.replica().skip_to(shop.now() + 1min);
  shop.run_for(1min + 1s);
  shop.end(1);
  EXPECT_EQ(shop.reply_to(request).value().body, kApproved);
}

TEST(Awaiting, AnyCommitAnswersAllThatAwaitItsKeyAndLaterOnesAtOnce) {
  Payer shop;
  const InputId first = shop.send({"/await?202", "late"}),
                second = shop.send({"/await?202", "late"});
  shop.ask({"/put", "here"});
  shop.run_for(1ms);
  EXPECT_EQ(shop.reply_to(first).value().body, "here");
  EXPECT_EQ(shop.reply_to(second).value().body, "here");
  EXPECT_EQ(shop.ask({"/await?202", "late"}).body, "here");
}

TEST(Awaiting, NoClientHearsOfACommitThatIsUndone) {
  Payer shop;
  const InputId request = shop.send({"/await?202", "late"});
  shop.run_for(1s);
  EXPECT_EQ(shop.ask({"/flawed", "lost"}).status, 500);
  shop.ask({"/put", "kept"});
  shop.run_for(1ms);
  EXPECT_EQ(shop.reply_to(request).value().body, "kept");
}

TEST(Awaiting, AFailureLeavesAtOnceWithoutTheHeader) {
  const Received reply = Payer().ask({"/await?500", "late"});
  EXPECT_EQ(std::tie(reply.status, reply.headers), std::tuple(500, ""));
}

TEST(Awaiting, AReplyThatNamesNoKeyLeavesAtOnce) {
  const Received reply = Payer().ask({"/await?200", ""});
  EXPECT_EQ(std::tie(reply.status, reply.headers), std::tuple(200, ""));
}

TEST(Awaiting, BeyondTheLimitOnOpenCallsThe202LeavesAtOnce) {
  GuestSpec spec = settings();
  spec.calls.value.open_calls = 4;
  Payer shop(spec);
  for (int each = 0; each < 4; ++each) shop.send({"/await?202", "late"});
  shop.run_for(1s);
  EXPECT_THAT(shop.outputs_of(OutputKind::kReply), IsEmpty());
  EXPECT_EQ(shop.ask({"/await?202", "late"}).status, 202);
}

TEST(WaitingWebhooks, OneThatIsWithdrawnIsNeverSentAgainWhetherOrNotAnAttemptIsOpen) {
  Payer shop;
  for (const char* body : {"open", "failed", "kept"}) shop.ask({"/hook", body}), shop.run_for(1ms);
  shop.end(2, {503});
  EXPECT_THAT(shop.ask({"/withdraw", "open"}).body, SizeIs(36));
  EXPECT_THAT(shop.ask({"/withdraw", "failed"}).body, SizeIs(36));
  shop.end(1, {503});
  shop.end(3, {503});
  shop.run_for(1h);
  ASSERT_THAT(shop.calls(), SizeIs(4));
  const Output last = shop.calls().back();
  EXPECT_EQ(decode<Call>(last.payload.view()).value().request.body, "kept");
}

TEST(WaitingWebhooks, OneThatIsResentLeavesAtOnce) {
  Payer shop;
  shop.ask({"/hook", "late"});
  shop.run_for(1ms);
  const Output first = shop.calls().at(0);
  const ByteView headers = decode<Call>(first.payload.view()).value().request.headers;
  shop.end(1, {503});
  shop.ask({"/resend", Bytes(headers.substr(headers.find(": ") + 2, 36))});
  shop.run_for(10ms);
  EXPECT_THAT(shop.calls(), SizeIs(2));
}

TEST(StoredCalls, NoProgramGetsThemBeforeItsReplicasHaveTheFormat) {
  Driver shop("juggler", juggler_spec(Format::kFifth));
  shop.run_for(1s);
  EXPECT_THAT(shop.upgrade(settings()), HasSubstr("yet to take the cluster's format"));
}

}  // namespace
}  // namespace tercet::replica::stored
