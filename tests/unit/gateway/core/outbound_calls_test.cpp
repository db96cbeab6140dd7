#include "gateway/core/outbound_calls.h"

#include <gmock/gmock.h>

#include "common/base/codec.h"
#include "common/exchange/unsent_call.h"

namespace tercet::gateway {
namespace {

using testing::ElementsAre;

TEST(NumberSet, JoinsRangesAsItsGapsFill) {
  NumberSet set;
  for (const uint64_t number : {5, 1, 3, 3}) set.insert(number);
  EXPECT_EQ(set.ranges(), 3u);
  EXPECT_FALSE(set.contains(0) || set.contains(2) || set.contains(4) || set.contains(6));
  for (const uint64_t number : {2, 6, 4, 0}) set.insert(number);
  EXPECT_EQ(set.ranges(), 1u);
  EXPECT_TRUE(set.contains(0) && set.contains(3) && set.contains(6) && !set.contains(7));
}

class OutboundCallsTest : public testing::Test {
 protected:
  void place(uint64_t number) { calls->place(number, encode(Call{1s, {"GET", "http://a/"}})); }

  // Places a call whose response proves large, and notes when that may be read.
  void place_large(uint64_t number) {
    place(number);
    on_large[number](kMaxBody, [this, number] { read.push_back(number); });
  }
  size_t count_sealed(RealTime from, Duration length) {
    size_t count = 0;
    for (RealTime now = from; now < from + length; now += 8ms)
      count += calls->take_results(now).count;
    return count;
  }

  GuestSpec spec{};
  std::map<uint64_t, std::function<void(const Response&)>> under_way;
  std::map<uint64_t, std::function<void(size_t, Task)>> on_large;
  std::vector<uint64_t> read;
  std::function<bool()> is_current;
  bool has_quorum = true;
  const GatewayOptions options{.place_call = [this](auto&, uint64_t number, auto&, auto handler) {
    under_way[number] = handler.on_end;
    on_large[number] = handler.on_large;
    is_current = handler.is_current;
  }};
  int wakings = 0;
  RealTime arrival;
  const RealTime tick{5ms};
  std::optional<OutboundCalls> calls{std::in_place, spec, options,
                                     [this] { return ++wakings, arrival; },
                                     [this] { return has_quorum; }};
};

TEST_F(OutboundCallsTest, AnOldCallIsAwaitedHoweverManyLaterOnesHaveGone) {
  for (uint64_t number = 2; number < 100'000; ++number) calls->note_voted(number);
  EXPECT_TRUE(calls->awaits(1));
  EXPECT_FALSE(calls->awaits(2));
  calls->note_voted(1);
  EXPECT_FALSE(calls->awaits(1));
}

TEST_F(OutboundCallsTest, ACallWhoseResultIsInTheAdoptedLogIsNotAwaited) {
  calls->note_logged(encode(Input(ClientInput{"key"}), Input(CallResult{7, {200}})));
  EXPECT_FALSE(calls->awaits(7));
  EXPECT_TRUE(calls->awaits(6));
}

TEST_F(OutboundCallsTest, OnlyAWebhooksResultSaysThatTheProgramDoesNotWaitForIt) {
  calls->place(1,
               encode(Call{.timeout = 1s, .request = {"POST", "http://a/"}, .is_webhook = true}));
  place(2);
  under_way[1]({200, "", Bytes(kMaxBody, 'x')});
  const Bytes of_webhook = calls->take_results(tick).inputs;
  EXPECT_THAT(calls_answered_in(of_webhook), ElementsAre(1));
  EXPECT_FALSE(answers_the_program(of_webhook));
  under_way[2]({200});
  EXPECT_TRUE(answers_the_program(of_webhook + calls->take_results(tick).inputs));
}

TEST_F(OutboundCallsTest, AWebhookThatMayHaveArrivedEarlierNeverEndsAsNotSent) {
  uint64_t number = 0;
  for (const ByteView headers : {"", "tercet-first-sent: 1\r\n"}) {
    calls->place(++number, encode(Call{.request = {"POST", "http://a.tercet/", headers},
                                       .is_webhook = true}));
    under_way[number](unsent_call("no room"));
    const Bytes input = calls->take_results(tick).inputs;
    EXPECT_EQ(was_not_sent(std::get<CallResult>(decode<Input>(input).value()).response),
              headers.empty());
  }
}

TEST_F(OutboundCallsTest, ResultsAreSealedInTheOrderOfTheirArrivalAndABatchAtATime) {
  for (const uint64_t number : {1, 2, 3}) place(number);
  under_way[3]({200});
  under_way[1]({200, "", Bytes(kMaxBody, 'x')});
  under_way[2]({200});
  EXPECT_EQ(wakings, 3);
  EXPECT_TRUE(calls->has_results_for(tick));
  EXPECT_THAT(calls_answered_in(calls->take_results(tick).inputs), ElementsAre(3, 1));
  EXPECT_THAT(calls_answered_in(calls->take_results(tick).inputs), ElementsAre(2));
  EXPECT_FALSE(calls->has_results_for(tick));
}

TEST_F(OutboundCallsTest, AResultGoesByWhenItArrivedAndNotByWhenItWasRead) {
  for (const auto& [number, time] : {std::pair(1, 6ms), {2, 4ms}, {3, 3ms}}) {
    place(number);
    arrival = RealTime(time);
    under_way[number]({200});
  }
  EXPECT_THAT(calls_answered_in(calls->take_results(tick).inputs), ElementsAre(3, 2));
  EXPECT_THAT(calls_answered_in(calls->take_results(tick + 5ms).inputs), ElementsAre(1));
}

TEST_F(OutboundCallsTest, SmallResultsTooAreSealedNoFasterThanTheAllowance) {
  spec.bandwidth_mib = 1;
  for (uint64_t number = 1; number <= 2000; ++number) {
    place(number);
    under_way[number]({200, "", Bytes(4 << 10, 'x')});
  }
  EXPECT_NEAR(count_sealed(tick, 1s), 512 + 256, 10) << "the burst, and a second";
  EXPECT_NEAR(count_sealed(tick + 1s, 1s), 256, 5);
}

TEST_F(OutboundCallsTest, ALargeResponseIsReadOnlyWhenAnotherHasBeenSealed) {
  spec.bandwidth_mib = 1;
  for (uint64_t number = 1; number <= 20; ++number) place_large(number);
  ASSERT_EQ(read.size(), 8u);
  for (uint64_t number = 1; number <= 8; ++number)
    under_way[number]({200, "", Bytes(kMaxBody, 'x')});
  EXPECT_EQ(read.size(), 8u);
  under_way[9]({.body = "no response in time"});
  EXPECT_EQ(calls->take_results(tick).count, 1u);
  EXPECT_THAT(read, ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 10));
}

TEST_F(OutboundCallsTest, ALargeResponseThatFailsUsesTheAllowanceAllTheSame) {
  spec.bandwidth_mib = 1;
  for (uint64_t number = 1; number <= 5; ++number) {
    place_large(number);
    under_way[number]({.body = "bad response: too long"});
  }
  EXPECT_EQ(count_sealed(tick, 2900ms), 0u);
  EXPECT_EQ(count_sealed(tick + 2900ms, 200ms), 5u);
}

TEST_F(OutboundCallsTest, ACallMayLeaveOnlyWhileItsEpochLastsAndHasAQuorum) {
  place(1);
  EXPECT_TRUE(is_current());
  has_quorum = false;
  EXPECT_FALSE(is_current());
  has_quorum = true;
  calls.reset();
  EXPECT_FALSE(is_current());
}

TEST_F(OutboundCallsTest, AResultIsKeptForTheNextGatewayUntilItIsSaved) {
  const std::shared_ptr<CallRecord> record = calls->record();
  const auto news_of = [&](uint64_t number, uint64_t checksum = 0) {
    CallNews news;
    record->add_news({{}, number, checksum}, news);
    return news;
  };
  for (const uint64_t number : {1, 2, 3, 4}) {
    place(number);
    record->on_sending({{}, number});
    if (number < 4) under_way[number]({200});
    if (number < 3) calls->take_results(tick), calls->on_sealed(number);
  }
  calls->on_saved(1);
  calls.reset();
  EXPECT_FALSE(news_of(1).result);
  EXPECT_TRUE(news_of(1).unsent_in.empty());
  EXPECT_TRUE(news_of(2).result && news_of(3).result && news_of(4).is_under_way);
  EXPECT_FALSE(news_of(3, 77).result) << "another call with the same number";
  EXPECT_TRUE(news_of(5).unsent_in.at(0).has_ended);

  on_large[4](kMaxBody, [&] { under_way[4]({200, "", Bytes(kMaxBody, 'x')}); });
  EXPECT_EQ(news_of(4).result.value().body.size(), kMaxBody);
}

TEST_F(OutboundCallsTest, AResultThatOutlivesItsEpochIsDropped) {
  place(1);
  calls.reset();
  under_way[1]({200});
  EXPECT_EQ(wakings, 0);
}

TEST_F(OutboundCallsTest, ResponsesThatStallAtOneOriginKeepNoOthersFromBeingRead) {
  for (uint64_t number = 1; number <= 100; ++number) place_large(number);
  calls->place(101, encode(Call{1s, {"GET", "http://bank/"}}));
  on_large[101](kMaxBody, [&] { read.push_back(101); });
  EXPECT_EQ(read.back(), 101u);
}

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_F(OutboundCallsTest, AResponseThatWasGivenUpUsesTheAllowanceOnlyForWhatWasRead) {
  place(1);
  on_large[1](kMaxLargeBody, [] {});
  calls->record()->room().note_abandoned(1, kMaxBody + 1);
  under_way[1]({.body = "given up"});
  EXPECT_EQ(calls->take_results(tick).count, 1u);
}

TEST_F(OutboundCallsTest, AResultThatTheNextGatewayHasTakenLeavesItsRoom) {
  const std::shared_ptr<CallRecord> record = calls->record();
  for (uint64_t number = 1; number <= 40; ++number) {
    place_large(number);
    record->on_sending({{}, number});
  }
  calls.reset();
  for (uint64_t number = 1; number <= read.size(); ++number) {
    under_way[number]({200, "", Bytes(kMaxBody, 'x')});
    CallNews news;
    record->add_news({{}, number}, news);
  }
  EXPECT_EQ(read.size(), 40u);
}

TEST(AFormerEpoch, KeepsAnApprovalUntilItsSuccessorHasAsked) {
  FormerEpochs formers;
  const auto record = std::make_shared<CallRecord>(Epoch{1});
  record->on_sending({{1}, 1});
  record->on_result(1, SharedBytes(encode(Input(CallResult{1, {200}}))));
  record->end({});
  formers.keep({1}, record, RealTime(10s));
  formers.prune(RealTime(3h));
  CallNews news;
  formers.add_news({{1}, 1}, news);
  EXPECT_TRUE(news.result);
  formers.prune(RealTime(4h));
  EXPECT_TRUE(formers.empty());
}

TEST(FormerEpochsOfTwoGuests, KeepOnesApprovalBesideTheOthersDownloads) {
  FormerEpochs formers;
  const auto keep = [&](GuestId guest, uint64_t calls, size_t size, Duration at) {
    const auto record = std::make_shared<CallRecord>(Epoch{1});
    const SharedBytes result(encode(Input(CallResult{1, {200, "", Bytes(size, 'x')}})));
    for (uint64_t number = 1; number <= calls; ++number) {
      record->on_sending({guest, number});
      record->on_result(number, result);
    }
    record->end({});
    formers.keep(guest, record, RealTime(at));
  };
  keep({1}, 1, 100, 10s);
  keep({2}, 200, kMaxBody, 20s);
  CallNews approval, download;
  formers.add_news({{1}, 1}, approval);
  formers.add_news({{2}, 1}, download);
  EXPECT_TRUE(approval.result);
  EXPECT_FALSE(download.result);
}

}  // namespace
}  // namespace tercet::gateway
