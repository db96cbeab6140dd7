// A store with no room left loses no booking, and stops no timer or webhook that would empty it.
// The tests of results that wait are of format 5: rest_test.cpp has those of later formats.
#include <set>

#include "common/base/codec.h"
#include "common/model/data_fill.h"
#include "platform/os/address.h"
#include "unit/guest/replica/juggler.h"
#include "unit/guest/replica/notifier.h"

namespace tercet::replica {
namespace {

GuestSpec spec_with_quota(uint32_t data_mib, std::vector<std::string> env = {}) {
  GuestSpec spec = usual_spec();
  spec.env = std::move(env);
  spec.format = Format::kFifth;
  spec.data_mib = data_mib;
  return spec;
}

// Forty charges are open, and their bookings will take more than the whole quota.
class OutgrownReserve : public testing::Test {
 protected:
  static constexpr uint64_t kEarly = 20, kLate = 40;

  explicit OutgrownReserve(std::vector<std::string> env = {})
      : shop("bookkeeper", spec_with_quota(2, std::move(env))) {
    for (uint64_t call = 1; call <= kEarly + kLate; ++call) {
      payments.push_back(shop.send({"/pay"}));
      if (call <= kEarly) shop.deliver(CallResult{call, {200}});
      if (call == kEarly) shop.run_for(1s);
    }
    shop.run_for(1s);
    EXPECT_EQ(shop.outputs_of(OutputKind::kCall).size(), kEarly + kLate);
  }
  void answer_all(const Response& response) {
    for (uint64_t call = kEarly + 1; call <= kEarly + kLate; ++call)
      shop.deliver(CallResult{call, response});
    shop.run_for(1s);
  }
  static void raise_quota(Driver& guest, std::vector<std::string> env = {}) {
    guest.set_terms({.keeps_running = true});
    EXPECT_EQ(guest.upgrade(spec_with_quota(8, std::move(env))), "");
    guest.run_for(1s);
  }
  void expect_all_booked() {
    for (const InputId payment : payments) EXPECT_EQ(shop.reply_to(payment).value().status, 200);
  }

  const Bytes receipt = Bytes(60'000, 'r');
  Driver shop;
  std::vector<InputId> payments;
};

TEST_F(OutgrownReserve, LargeReceiptsWaitForALargerQuota) {
  answer_all({200, "", receipt});
  EXPECT_THAT(shop.log(), testing::HasSubstr("--data-mib"));
  shop.restore();
  EXPECT_THAT(shop.replica().open_outputs(),
              Each(testing::Field(&Output::kind, testing::Ne(OutputKind::kCall))));
  raise_quota(shop);
  expect_all_booked();
}

TEST_F(OutgrownReserve, SoDoSmallResultsWithLargeBookings) {
  answer_all({200, "", "bulky"});
  raise_quota(shop);
  expect_all_booked();
}

TEST_F(OutgrownReserve, RequestsCanMakeTheRoomAndASecondResultOvertakesNone) {
  answer_all({200, "", receipt});
  answer_all({200, "", "taken"});
  EXPECT_FALSE(shop.reply_to(payments.back()));
  EXPECT_EQ(shop.ask({"/pay"}).status, 503);
  EXPECT_EQ(shop.ask({"/purge"}).status, 200);
  shop.run_for(1s);
  expect_all_booked();
}

TEST_F(OutgrownReserve, ABackupHasTheResultsThatWait) {
  answer_all({200, "", receipt});
  Driver copy("bookkeeper", continued(spec_with_quota(2)), shop.back_up());
  raise_quota(copy);
  const auto fill = decode<GuestFill>(copy.outputs_of(OutputKind::kFill).back().payload);
  EXPECT_GE(fill->data.used_percent, 100 * kLate * receipt.size() / (8 << 20));
}

class OutgrownReserveOfSleepers : public OutgrownReserve {
 protected:
  OutgrownReserveOfSleepers() : OutgrownReserve({"SLEEP=1"}) {}
};

TEST_F(OutgrownReserveOfSleepers, LetsInNoMoreResultsThanCanBeBooked) {
  answer_all({200, "", receipt});
  raise_quota(shop, {"SLEEP=1"});
  expect_all_booked();
}

class OutgrownReserveOfCallers : public OutgrownReserve {
 protected:
  explicit OutgrownReserveOfCallers(std::vector<std::string> env = {"LOOKS_UP=1"})
      : OutgrownReserve(std::move(env)) {}

  void answer_look_ups(const Response& response = {200}) {
    for (; answered < shop.outputs_of(OutputKind::kCall).size(); shop.run_for(1s))
      shop.deliver(CallResult{++answered, response});
  }

  uint64_t answered = kEarly + kLate;
};

TEST_F(OutgrownReserveOfCallers, LetsInNoMoreResultsThanCanBeBooked) {
  answer_all({200, "", receipt});
  shop.restore();
  answer_look_ups();
  raise_quota(shop, {"LOOKS_UP=1"});
  answer_look_ups();
  expect_all_booked();
}

TEST_F(OutgrownReserveOfCallers, FetchedReceiptsWaitForALargerQuota) {
  answer_all({200, "", "approved"});
  answer_look_ups({200, "", receipt});
  EXPECT_THAT(shop.log(), testing::HasSubstr("results wait for room"));
  shop.restore();
  raise_quota(shop, {"LOOKS_UP=1"});
  expect_all_booked();
}

class OutgrownReserveOfGatherers : public OutgrownReserveOfCallers {
 protected:
  OutgrownReserveOfGatherers() : OutgrownReserveOfCallers({"LOOKS_UP=1", "BESIDE=1"}) {}
};

TEST_F(OutgrownReserveOfGatherers, AFetchedReceiptWaitsThoughAnotherGetLeftFirst) {
  answer_all({200, "", "approved"});
  answer_look_ups({200, "", receipt});
  raise_quota(shop, {"LOOKS_UP=1", "BESIDE=1"});
  expect_all_booked();
}

// The charges that wait count the room of the look-ups that wait, and must not keep those waiting.
TEST_F(OutgrownReserveOfCallers, AFetchedReceiptWaitsBehindNoCharge) {
  answer_all({200, "", receipt});
  answer_look_ups({200, "", receipt + receipt});
  const auto answered_payments = [this] {
    return std::ranges::count_if(payments, [this](InputId id) { return !!shop.reply_to(id); });
  };
  const auto before = answered_payments();
  shop.set_terms({.keeps_running = true});
  EXPECT_EQ(shop.upgrade(spec_with_quota(3, {"LOOKS_UP=1"})), "");
  shop.run_for(1s);
  EXPECT_GT(answered_payments(), before);
}

TEST(LastRoom, ABurstOfFetchedReceiptsKeepsTheNextFromChargingMoreThanFits) {
  Driver shop("bookkeeper", spec_with_quota(4, {"LOOKS_UP=1"}));
  shop.ask({"/note"});
  const Bytes receipt(60'000, 'r');
  std::vector<InputId> payments;
  size_t answered = 0;
  const auto pay = [&](int cards, ByteView fetched) {
    for (int card = 0; card < cards; ++card) payments.push_back(shop.send({"/pay"}));
    for (shop.run_for(1s); answered < shop.outputs_of(OutputKind::kCall).size(); ++answered) {
      const Output call = shop.outputs_of(OutputKind::kCall)[answered];
      const bool fetches = decode<Call>(call.payload.view()).value().request.method == "GET";
      shop.deliver(CallResult{call.id, {200, "", fetches ? fetched : "approved"}});
      shop.run_for(100ms);
    }
  };
  pay(1, "");
  pay(40, receipt);
  pay(40, receipt);
  for (const InputId payment : payments) {
    ASSERT_TRUE(shop.reply_to(payment));
    EXPECT_THAT(shop.reply_to(payment).value().status, testing::AnyOf(200, 503));
  }
}

TEST(LastRoom, ADownloadThatIsNeverBookedHoldsUpNoCharge) {
  Driver shop("bookkeeper", spec_with_quota(1, {"LOOKS_UP=1", "BESIDE=1", "TICKS=1"}));
  shop.ask({"/note"});
  shop.send({"/pay"});
  shop.deliver(CallResult{1, {200, "", "approved"}});
  shop.run_for(100ms);
  const InputId payment = shop.send({"/pay"});
  shop.deliver(CallResult{2, {200, "", Bytes(1'040'000, 'd')}});
  shop.deliver(CallResult{4, {200}});
  shop.run_for(500ms);
  EXPECT_TRUE(shop.reply_to(payment));
}

TEST(LastRoom, IsKeptWhileAHandlerAwaitsAGetBeforeItBooks) {
  Driver shop("bookkeeper", spec_with_quota(2, {"LOOKS_UP=1"}));
  shop.ask({"/note"});
  const InputId payment = shop.send({"/pay"});
  shop.deliver(CallResult{1, {200, "", Bytes(20'000, 'r')}});
  shop.send({"/hoard"});
  shop.run_for(500ms);
  shop.deliver(CallResult{2, {200}});
  shop.run_for(100ms);
  EXPECT_EQ(shop.reply_to(payment).value().status, 200);
}

// After 200 results that had nothing to book, other work fills the store amid a charge.
void expect_booking_after(ByteView unbooked, Duration between, const char* filler) {
  Driver shop("bookkeeper", spec_with_quota(2));
  shop.ask({"/note"});
  uint64_t call = 0;
  for (int count = 0; count < 200; ++count) {
    shop.send({"/pay"});
    shop.deliver(CallResult{++call, {200, "", unbooked}});
    if (unbooked == "check") shop.deliver(CallResult{++call, {200}});
    shop.run_for(between);
  }
  const InputId payment = shop.send({"/pay"});
  shop.send({filler});
  shop.run_for(500ms);
  shop.deliver(CallResult{++call, {200, "", "bulky"}});
  shop.run_for(100ms);
  ASSERT_TRUE(shop.reply_to(payment));
  EXPECT_EQ(shop.reply_to(payment).value().status, 200);
}

TEST(LastRoom, IsNotOpenedByResultsThatAnotherCallFollowed) {
  expect_booking_after("check", 1ms, "/pile");
}

TEST(LastRoom, IsNotOpenedByOldResults) { expect_booking_after("declined", 5s, "/pile"); }

TEST(LastRoom, IsNotOpenToAStoredTimer) { expect_booking_after("declined", 1ms, "/report"); }

TEST(LastRoom, LetsNoCallLeaveAFullStore) {
  Driver shop("bookkeeper", spec_with_quota(2));
  while (shop.ask({"/note"}).status == 200) continue;
  shop.ask({"/batch"});
  EXPECT_EQ(shop.outputs_of(OutputKind::kCall).size(), 0);
}

TEST(LastRoom, AResultThatHasAllOfItsReserveDoesNotWait) {
  Driver shop("bookkeeper", spec_with_quota(2));
  shop.ask({"/note"});
  const InputId payment = shop.send({"/pay"});
  shop.send({"/hoard"});
  shop.run_for(500ms);
  shop.deliver(CallResult{1, {200, "", "taken" + Bytes(150'000, 'r')}});
  shop.run_for(100ms);
  ASSERT_TRUE(shop.reply_to(payment));
  EXPECT_EQ(shop.reply_to(payment).value().status, 200);
}

TEST(NoRoom, TimersThatFailBackOffAndLetALaterOnePurge) {
  Driver shop("crammer", spec_with_quota(1));
  // At some fills the first timers free a page, and the rest then succeed. At this one they do not.
  shop.ask({"/cram", "11"});
  const int64_t holds = shop.ask({"/holds"}).number();
  shop.ask({"/cram"});
  shop.run_for(4s);
  shop.restore();
  ASSERT_LE(shop.ask({"/failed"}).number(), 2 * holds);
  shop.run_for(14s);
  EXPECT_THAT(shop.ask({"/failed"}).number(),
              testing::AllOf(testing::Gt(holds), testing::Le(5 * holds)));
  shop.run_for(30s);
  EXPECT_EQ(shop.ask({"/handled"}).number(), holds + 1);
}

TEST(NoRoom, TimersThatFreeAPageLetTheRestSucceed) {
  Driver shop("crammer", spec_with_quota(1));
  const int64_t holds = shop.ask({"/holds"}).number();
  shop.ask({"/cram"});
  shop.run_for(18s);
  EXPECT_EQ(shop.ask({"/handled"}).number(), holds);
}

// Whether the outbox needs a page before it frees one depends on how many webhooks it has.
class NoRoomInTheOutbox : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Fills, NoRoomInTheOutbox, testing::Range(0, 8));

TEST_P(NoRoomInTheOutbox, ADeadMerchantKeepsNoWebhookFromAnother) {
  Driver shop("crammer", spec_with_quota(1));
  const InputId filled = shop.send({"/hooks", std::to_string(GetParam())});
  shop.ask({"/cram"});
  const size_t all = shop.reply_to(filled).value().number();
  std::set<Bytes> delivered;
  size_t answered = 0;
  for (; shop.now() < VirtualTime(40s); shop.run_for(100ms)) {
    for (const auto calls = shop.outputs_of(OutputKind::kCall); answered < calls.size();
         ++answered) {
      const Request request = decode<Call>(calls[answered].payload.view()).value().request;
      const bool is_up = request.target == "http://back/" && shop.now() > VirtualTime(5s);
      if (is_up) delivered.emplace(request.body);
      shop.deliver(CallResult{calls[answered].id, is_up ? Response{200} : Response{503}});
    }
  }
  EXPECT_EQ(delivered.size(), all / 50);
  EXPECT_LT(answered, 7 * all);
}

TEST(OverdueTimers, FireInTheOrderOfTheirTimes) {
  Driver shop("crammer", spec_with_quota(1));
  shop.send({"/set", "renew -3000 close -1000"});
  shop.send({"/set", "invoice -2000"});
  shop.run_for(1s);
  EXPECT_EQ(shop.log(), "renew invoice close ");
}

TEST(OverdueTimers, OneThatKeepsSettingItselfInThePastKeepsNoOtherWaiting) {
  Driver shop("crammer", spec_with_quota(1));
  shop.send({"/set", "again -1000 other 1"});
  shop.run_for(5ms);
  EXPECT_THAT(shop.log(), testing::HasSubstr("again other again"));
}

TEST(WebhookUrls, AreJudgedAtTheCommitAsAGatewayWould) {
  GuestSpec spec = Notifier::spec();
  spec.format = Format::kFifth;
  Notifier shop(spec);
  for (const Bytes& url : std::vector<Bytes>{
           "https://https://merchant/", "http:///x", "http://merchant:70000/", "http://merchant:/",
           "http://[nonsense]/", "http://a%20b/", "https://Merchant?a=b@c", "http://[::1]:8080/x#y",
           "http://[::1]", "http://a_b.:1#c@d", "http://" + Bytes(253, 'a'),
           "http://" + Bytes(254, 'a')}) {
    EXPECT_EQ(shop.ask({"/send", url}).status,
              net::parse_origin(net::split_url(url).origin) ? 200 : 400)
        << url;
  }
}

TEST(WebhookUrls, SendTheirCredentialsInAHeaderAndNotToTheLog) {
  GuestSpec spec = Notifier::spec();
  spec.format = Format::kFifth;
  Notifier shop(spec);
  EXPECT_EQ(shop.ask({"/send", "https://ann:secret%40@merchant/a@b"}).status, 200);
  shop.run_for(10ms);
  const Output call = shop.new_calls().at(0);
  EXPECT_EQ(Notifier::request_of(call).target, "https://merchant/a@b");
  EXPECT_THAT(Bytes(Notifier::request_of(call).headers),
              testing::HasSubstr("Authorization: Basic YW5uOnNlY3JldEA=\r\n"));
  shop.answer(call, 401);
  shop.run_for(10ms);
  EXPECT_THAT(shop.log(),
              testing::AllOf(testing::HasSubstr("merchant"), Not(testing::HasSubstr("secret"))));
}

}  // namespace
}  // namespace tercet::replica
