// Timers, the outbox and secrets, on the guest's clock.
#include "common/exchange/siblings.h"
#include "common/exchange/unsent_call.h"
#include "unit/guest/replica/notifier.h"

namespace tercet::replica {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

GuestSpec with_secret(const std::string& name, const std::string& value) {
  GuestSpec spec = Notifier::spec();
  spec.secrets.value = {{GuestSecret::Kind::kForProgram, name, value}};
  return spec;
}

TEST(Timers, FireOnTimeAndOnceUnlessCancelled) {
  Notifier shop;
  const VirtualTime set = shop.ask({"/set", "kept 5000"}).at;
  shop.ask({"/set", "dropped 4000"});
  shop.ask({"/cancel", "dropped"});
  shop.restore();
  shop.run_for(10s);
  const std::vector<Output> calls = shop.new_calls();
  ASSERT_THAT(calls, SizeIs(1));
  EXPECT_LT(std::chrono::abs(calls[0].at - set - 5s), 1ms);
  EXPECT_EQ(shop.ask({"/get", "kept"}).body, "1");
}

TEST(Timers, OneThatACorrectedCalendarMakesDueFiresNoEarlierThanTheCorrection) {
  Notifier shop;
  shop.ask({"/set", "late 3600000"});
  shop.run_for(10s);
  const VirtualTime corrected = shop.now();
  shop.replica().set_clocks({Notifier::spec().born + 2h}, corrected);
  shop.run_for(1s);
  EXPECT_GE(shop.new_calls().at(0).at, corrected);
}

TEST(Timers, OneThatCrashesComesEverMoreSeldomAndKeepsNoOtherWaiting) {
  Notifier shop;
  shop.ask({"/set", "faulty 1000"});
  shop.ask({"/set", "sound 1000"});
  shop.run_for(20s);
  EXPECT_THAT(shop.new_calls(), SizeIs(1));
  const auto is_crash = [](const Output& line) {
    return line.payload.view().starts_with("[tercet: the guest trapped");
  };
  EXPECT_EQ(std::ranges::count_if(shop.outputs_of(OutputKind::kLog), is_crash), 5);
  shop.set_terms({.keeps_running = true});
  EXPECT_EQ(shop.upgrade(with_secret("mended", "yes")), "");
  shop.run_for(20s);
  EXPECT_EQ(shop.ask({"/get", "faulty"}).body, "1");
}

TEST(Outbox, SendsNothingForARequestThatIsUndone) {
  Notifier shop;
  shop.run_for(1s);
  EXPECT_EQ(shop.ask({"/doomed", "http://merchant/"}).status, 500);
  shop.run_for(1h);
  EXPECT_THAT(shop.new_calls(), IsEmpty());
}

TEST(Outbox, RetriesUnderOneKeyForThreeDaysAndKeepsWhatItGivesUp) {
  Notifier shop;
  shop.ask({"/send", "http://merchant/"});
  std::set<Bytes> headers;
  while (shop.now() < VirtualTime(80h)) {
    shop.run_for(10s);
    for (const Output& call : shop.new_calls()) {
      headers.emplace(Notifier::request_of(call).headers);
      shop.answer(call, 500);
    }
  }
  const std::string failed = shop.ask({"/failed"}).body;
  EXPECT_THAT(failed, ::testing::ContainsRegex(" 8[0-9] 500 http://merchant/"));
  EXPECT_THAT(headers, ::testing::ElementsAre("Idempotency-Key: " + failed.substr(0, 36) + "\r\n"));
  EXPECT_THAT(shop.log(), HasSubstr("status 500. It is given up."));
  shop.ask({"/discard", failed.substr(0, 36)});
  EXPECT_EQ(shop.ask({"/failed"}).body, "");
}

TEST(Outbox, TakesANewKeyOnlyAfterAFailureThatWasReplayedAndKeepsItsId) {
  for (const Format format : {Format::kFifth, Format::kSixth}) {
    GuestSpec spec = Notifier::spec();
    spec.format = format;
    Notifier shop(spec);
    shop.ask({"/send", "http://merchant/"});
    std::vector<Bytes> attempts;
    for (const bool is_replayed : {false, true, false, true, false}) {
      std::vector<Output> calls;
      while ((calls = shop.new_calls()).empty()) shop.run_for(1s);
      attempts.emplace_back(Notifier::request_of(calls.at(0)).headers);
      shop.deliver(
          CallResult{calls[0].id, {500, is_replayed ? "idempotent-replayed: true\r\n" : ""}});
      shop.restore();
    }
    EXPECT_EQ(attempts[0], attempts[1]);
    EXPECT_EQ(attempts[2], attempts[3]);
    EXPECT_THAT(std::set(attempts.begin(), attempts.end()),
                SizeIs(format == Format::kFifth ? 1 : 3));
    const Bytes id = attempts[0].substr(ByteView("Idempotency-Key: ").size(), 36);
    for (const Bytes& headers : attempts) {
      EXPECT_EQ(headers.substr(headers.find('\n') + 1),
                format == Format::kSixth
                    ? "Webhook-Id: " + id + "\r\ntercet-untrusted-url: auto\r\n"
                    : "");
    }
  }
}

TEST(Outbox, DatesAnAttemptToASiblingIfAnUnansweredOneMayHaveArrived) {
  for (const Format format : {Format::kFifth, Format::kSixth}) {
    GuestSpec spec = Notifier::spec();
    spec.format = format;
    Notifier shop(spec);
    const VirtualTime sent = shop.ask({"/send", "http://books.tercet/"}).at;
    const Stamp stamp = (spec.born + sent.time_since_epoch()).time_since_epoch() / 1ms;
    std::string dated;
    for (const Response& result :
         {unsent_call(""), Response{}, Response{}, Response{500}, Response{200}}) {
      std::vector<Output> calls;
      while ((calls = shop.new_calls()).empty()) shop.run_for(1s);
      const ByteView headers = Notifier::request_of(calls.at(0)).headers;
      const size_t found = headers.find(kFirstSentHeader);
      dated += found == ByteView::npos ? '-' : 'D';
      if (found != ByteView::npos) {
        const Bytes value(headers.substr(found + kFirstSentHeader.size() + 1));
        EXPECT_LE(std::abs(std::stoll(value) - stamp), 1);
      }
      shop.deliver(CallResult{calls[0].id, result});
      shop.restore();
    }
    EXPECT_EQ(dated, format == Format::kSixth ? "--DD-" : "-----");
  }
}

TEST(Outbox, DatesAnAttemptToASiblingIfTheGuestHaltedBeforeTheLastResult) {
  GuestSpec spec = usual_spec({"BANK=http://books.tercet/", "VERSION=1"});
  spec.format = Format::kSixth;
  Driver shop("driven_payer", spec);
  shop.ask({"/hook"});
  shop.run_for(100ms);
  shop.ask({"/crash"});
  shop.run_for(100ms);
  ASSERT_EQ(shop.replica().lifecycle(), Lifecycle::kHalted);
  shop.deliver(CallResult{shop.outputs_of(OutputKind::kCall).at(0).id, {200}, true});
  shop.run_for(100ms);
  ASSERT_EQ(shop.upgrade(spec, /*force=*/true), "");
  shop.run_for(1min);
  const Output again = shop.outputs_of(OutputKind::kCall).at(1);
  EXPECT_THAT(Bytes(Notifier::request_of(again).headers), HasSubstr(Bytes(kFirstSentHeader)));
}

TEST(Outbox, AnOriginThatHangsLeavesRoomForOthers) {
  GuestSpec spec = Notifier::spec();
  spec.calls.value.open_calls = 80;
  Notifier shop(spec);
  for (int each = 0; each < 50; ++each) shop.ask({"/send", "http://hangs/"});
  shop.run_for(10min);
  EXPECT_THAT(shop.new_calls(), SizeIs(5));
  shop.ask({"/send", "http://sound/"});
  shop.run_for(10ms);
  EXPECT_THAT(shop.new_calls(), SizeIs(1));
}

TEST(Outbox, DrainsAStoreThatItHasFilled) {
  GuestSpec spec = Notifier::spec();
  spec.data_mib = 1;
  spec.calls.value.open_calls = 800;
  Notifier shop(spec);
  const std::string url = "http://merchant/" + std::string(1000, 'x');
  size_t waiting = 0;
  while (shop.ask({"/send", url}).status == 200) ++waiting;
  EXPECT_GT(waiting, 300);
  while (waiting > 0 && shop.now() < VirtualTime(1h)) {
    for (const Output& call : shop.new_calls()) shop.answer(call, 200), --waiting;
    shop.run_for(100ms);
  }
  EXPECT_EQ(waiting, 0);
  EXPECT_EQ(shop.ask({"/send", url}).status, 200);
}

// The guest would crash on a result that is not its own.
TEST(Outbox, AnAttemptThatWasOpenAtABackupIsMadeAgainUnderItsKey) {
  GuestSpec spec = Notifier::spec();
  spec.format = usual_spec().format;  // A restore raises older settings, and so adds Webhook-Id.
  Notifier shop(spec);
  shop.ask({"/send", "http://merchant/"});
  shop.run_for(10ms);
  const Output first = shop.new_calls().at(0);
  Notifier copy(spec, shop.back_up());
  copy.run_for(5s);
  const Output second = copy.new_calls().at(0);
  EXPECT_EQ(Notifier::request_of(second).headers, Notifier::request_of(first).headers);
  EXPECT_THAT(copy.log(), Not(HasSubstr("trapped")));
}

TEST(Outbox, AnAttemptKeepsItsKeyThoughARestoreRaisesItsGuestsSettings) {
  Notifier shop;
  shop.ask({"/send", "http://merchant/"});
  shop.run_for(10ms);
  const Output first = shop.new_calls().at(0);
  Notifier copy(Notifier::spec(), shop.back_up());
  copy.run_for(5s);
  const Output second = copy.new_calls().at(0);
  const Bytes headers(Notifier::request_of(first).headers);
  EXPECT_THAT(headers, HasSubstr("Idempotency-Key: "));
  EXPECT_THAT(Bytes(Notifier::request_of(second).headers), ::testing::StartsWith(headers));
}

TEST(Secrets, ChangeUnderARunningProgram) {
  Notifier shop(with_secret("key", "first"));
  shop.send({"/charge", "http://bank/"});
  EXPECT_EQ(shop.ask({"/secret", "key"}).body, "first");
  shop.set_terms({.keeps_running = true});
  EXPECT_EQ(shop.upgrade(with_secret("key", "second")), "");
  shop.restore();
  EXPECT_EQ(shop.ask({"/secret", "key"}).body, "second");
  shop.answer(shop.new_calls().at(0), 200);
  EXPECT_EQ(shop.ask({"/get", "charges"}).body, "1");
}

TEST(Secrets, DoNotIncludeClientCertificates) {
  GuestSpec spec = Notifier::spec();
  spec.secrets.value = {{GuestSecret::Kind::kClientCertificate, "https://bank", "key"}};
  EXPECT_EQ(Notifier(spec).ask({"/secret", "https://bank"}).status, 404);
}

}  // namespace
}  // namespace tercet::replica
