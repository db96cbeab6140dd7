#include "gateway/relay/relay.h"

#include <gtest/gtest.h>

#include "common/model/format3_checked_key.h"
#include "common/model/token_mark.h"
#include "sim/fakes/world.h"

namespace tercet::gateway {
namespace {

constexpr GuestId kShop{1};
constexpr GuestId kNeighbour{2};
constexpr Duration kAllowance = Relay::kUsualAllowance;
constexpr Duration kLeastDelay = sim::Fabric::Latency{}.least;
// The clock's estimate is that of the fastest frame, and stands still within a tolerance.
constexpr Duration kError = 2 * PeerClock::kTolerance;

// Three gateways' relays, each with its own clock and its own idea of who owns the guests.
class RelayTest : public testing::Test {
 protected:
  struct Submitted {
    GuestId guest;
    Bytes key, headers, body;
    Await await;
    uint64_t connection;
    sim::Instant counts_at, came_at;
    Respond respond;
  };
  struct Node {
    Node(sim::World& world, const std::string& id) : id(id), process(world, id) {}

    sim::Instant instant_of(RealTime time, const sim::World& world) const {
      return world.scheduler.now() + (time - process.loop.now());
    }

    const std::string id;
    sim::Process process;
    Duration busy_for{};
    Intake intake{process.loop, {[this](RealTime) { return busy_for; }, [](GuestId) {}}};
    std::optional<Relay> relay;
    Epoch epoch{1};
    std::string owner = "b";  // Empty if there is no such guest.
    Address address;
    bool admits = true;
    uint64_t version = 1;
    std::optional<uint64_t> refused_token;
    std::deque<Submitted> submitted;
    std::vector<Withdrawal> withdrawals;
    size_t owners_sought = 0;
  };
  struct Heard {
    std::optional<Verdict> verdict;
    Bytes body, gateway_url;
    std::optional<sim::Instant> leaves_at;
  };

  RelayTest() {
    for (Node* node : {&a, &b, &c}) start(*node);
  }
  ~RelayTest() override {
    for (Node* node : {&a, &b, &c}) kill(*node);
  }

  void start(Node& node) {
    const auto find = [this, &node](GuestId) -> std::optional<Relay::Owner> {
      ++node.owners_sought;
      if (node.owner.empty()) return std::nullopt;
      node.address = node.owner + ":1";
      return Relay::Owner{node.epoch, node.owner == node.id, node.address, node.version,
                          bandwidth_mib};
    };
    const auto submit = [&](GuestId guest, const ClientInput& input, Await await, Respond respond,
                            Arrival arrival) {
      node.submitted.push_back({guest, Bytes(input.key), Bytes(input.request.headers),
                                Bytes(input.request.body), await, arrival.connection,
                                node.instant_of(arrival.time, world), now(), std::move(respond)});
    };
    node.relay.emplace(
        node.process.loop, node.process.network, node.id, kAllowance, node.intake,
        Relay::Handler{
            find, submit, [&node](GuestId, size_t, Duration) { return node.admits; }, nullptr,
            [&node](const Withdrawal& withdrawal) { node.withdrawals.push_back(withdrawal); },
            [&node](GuestId, uint64_t shown) { return shown != node.refused_token; }});
    node.relay->listen(node.id + ":1", "http://" + node.id).value();
  }
  static void kill(Node& node) {
    node.process.loop.stop();
    node.relay.reset();
  }
  static void tell(Node& node, const std::string& owner, uint64_t epoch) {
    node.owner = owner;
    node.epoch = {epoch};
    node.relay->on_routes_changed();
  }

  const Heard& send(ByteView body = "pay", GuestId guest = kShop) {
    Heard& heard = answers.emplace_back();
    const auto respond = [this, &heard](const Answer& answer) {
      EXPECT_FALSE(heard.verdict);
      heard = {answer.verdict, Bytes(answer.reply.response.body), Bytes(answer.gateway_url)};
      if (answer.leave_at) heard.leaves_at = a.instant_of(*answer.leave_at, world);
    };
    a.relay->pass_on(guest, {}, {key, {"POST", "/", "Authorization: x\r\n", body}}, Await::kSaved,
                     respond, {.connection = 7, .time = a.process.loop.now(), .token = token});
    return heard;
  }
  static void reply(Node& node, Submitted& request, ByteView body = "paid") {
    request.respond({.verdict = Verdict::kReplied,
                     .reply = {false, {200, {}, body}},
                     .leave_at = node.process.loop.now()});
  }
  // As a gateway does with what it had not sealed when its epoch ended.
  static void give_up(Node& node, Submitted& request, uint64_t ended) {
    node.relay->pass_on(request.guest, {ended}, {request.key, {.body = request.body}},
                        request.await, request.respond,
                        {request.connection, node.process.loop.now()});
  }

  sim::Instant now() const { return world.scheduler.now(); }
  bool gets(const Node& node, size_t count) {
    return world.scheduler.run_until([&] { return node.submitted.size() == count; }, 1s);
  }
  Verdict verdict_of(const Heard& heard) {
    EXPECT_TRUE(world.scheduler.run_until([&] { return heard.verdict.has_value(); }, 10s));
    return heard.verdict.value();
  }
  // Until the link from a to b is up, and has carried some frames.
  void warm_up() {
    send();
    ASSERT_TRUE(gets(b, 1));
    reply(b, b.submitted[0]);
    b.submitted.clear();
    world.scheduler.run_for(3s);
  }

  sim::World world;
  uint64_t token = 11;
  Bytes key = "key";
  uint32_t bandwidth_mib = GuestSpec::kUsualBandwidthMib;
  Node a{world, "a"}, b{world, "b"}, c{world, "c"};
  std::deque<Heard> answers;
};

TEST_F(RelayTest, AnOwnerThatIsBehindRefusesAPassedOnFloodAndNotItsNeighbour) {
  constexpr GuestId kLoud{77};
  warm_up();
  b.busy_for = 1s;
  std::vector<const Heard*> loud, quiet;
  for (int step = 0; step < 400; ++step, world.scheduler.run_for(5ms)) {
    for (int each = 0; each < 10; ++each) loud.push_back(&send("pay", kLoud));
    quiet.push_back(&send());
  }
  const auto is_refused = [](const Heard* heard) { return heard->verdict.has_value(); };
  EXPECT_GT(std::ranges::count_if(loud, is_refused), 1000);
  EXPECT_EQ(std::ranges::count_if(quiet, is_refused), 0);
  EXPECT_GE(std::ranges::count(b.submitted, kShop, &Submitted::guest), 395);
}

TEST_F(RelayTest, AWithdrawalFollowsItsRequestToTheOwnerOnce) {
  send();
  ASSERT_TRUE(gets(b, 1));
  a.relay->withdraw({kShop, {{7, 1}, {8, 0}}});
  a.relay->withdraw({kNeighbour, {{7, 0}}});
  for (int each = 0; each < 2; ++each) a.relay->withdraw({kShop, {{7, 0}}});
  world.scheduler.run_for(1s);
  ASSERT_EQ(b.withdrawals.size(), 1u);
  EXPECT_TRUE(b.withdrawals[0].covers({b.submitted[0].connection}));
  EXPECT_FALSE(b.withdrawals[0].covers({7})) << "That is a connection of the owner's own";
}

TEST_F(RelayTest, WhatAwaitsAFormerOwnerIsReviewedByGuestAndNotByRequest) {
  warm_up();
  constexpr size_t kRequests = 1000;
  for (size_t each = 0; each < kRequests; ++each) send();
  ASSERT_TRUE(gets(b, kRequests));
  tell(a, "c", 2);
  a.owners_sought = 0;
  world.scheduler.run_for(1s);
  EXPECT_LT(a.owners_sought, kRequests);
  for (Submitted& request : b.submitted) reply(b, request);
  for (const Heard& heard : answers) EXPECT_EQ(verdict_of(heard), Verdict::kReplied);
}

TEST_F(RelayTest, ARequestThatIsWithdrawnWhileItWaitsForAnOwnerIsNeverPassedOn) {
  tell(a, "nobody", 1);
  const Heard& withdrawn = send();
  send("other", kNeighbour);
  a.relay->withdraw({kShop, {{7, 0}}});
  EXPECT_EQ(withdrawn.verdict, Verdict::kUnavailable);
  tell(a, "b", 1);
  world.scheduler.run_for(1s);
  ASSERT_EQ(b.submitted.size(), 1u);
  EXPECT_EQ(b.submitted[0].body, "other");
}

TEST_F(RelayTest, ARequestReachesTheOwnerWholeAndItsAnswerComesBack) {
  const Heard& heard = send();
  ASSERT_TRUE(gets(b, 1));
  Submitted& request = b.submitted[0];
  EXPECT_EQ(request.key + request.headers + request.body, "keyAuthorization: x\r\npay");
  EXPECT_EQ(request.await, Await::kSaved);
  EXPECT_GT(request.connection, uint64_t{1} << 48);
  reply(b, request);
  EXPECT_EQ(verdict_of(heard), Verdict::kReplied);
  EXPECT_EQ(heard.body, "paid");
  EXPECT_EQ(heard.gateway_url, "http://b");
}

TEST_F(RelayTest, AHopTakesItsAllowanceHoweverTheNetworkVaries) {
  warm_up();
  std::vector<Duration> hops;
  for (size_t round = 0; round < 40; ++round) {
    world.fabric.slow_down("a", {0ns, round % 2 == 0 ? 1500us : 0us});
    const sim::Instant sent = now();
    const Heard& heard = send();
    ASSERT_TRUE(gets(b, round + 1));
    hops.push_back(b.submitted.back().counts_at - sent);
    const sim::Instant released = now();
    reply(b, b.submitted.back());
    verdict_of(heard);
    hops.push_back(heard.leaves_at.value() - released);
  }
  EXPECT_GE(std::ranges::min(hops), kAllowance + kLeastDelay - 1us);
  EXPECT_LE(std::ranges::max(hops), kAllowance + kLeastDelay + kError);
  EXPECT_EQ(a.relay->counters().late_answers, 0u);
}

TEST_F(RelayTest, AnAnswerThatMissesItsAllowanceIsCounted) {
  warm_up();
  const Heard& heard = send();
  ASSERT_TRUE(gets(b, 1));
  world.fabric.slow_down("a", {5ms, 0ns});
  reply(b, b.submitted[0]);
  EXPECT_EQ(verdict_of(heard), Verdict::kReplied);
  EXPECT_EQ(a.relay->counters().late_answers, 1u);
}

TEST_F(RelayTest, ALargeMessageHoldsUpItsOwnGuestsNextAndNoNeighbours) {
  warm_up();
  const Bytes large(kMaxBody, 'x');
  const Heard& heard = send(large);
  send("behind");
  world.scheduler.run_for(1ms);
  send("beside", kNeighbour);
  ASSERT_TRUE(gets(b, 3));
  EXPECT_EQ(b.submitted[0].body, "beside");
  EXPECT_TRUE(b.submitted[1].body == large);
  EXPECT_GE(b.submitted[2].counts_at, b.submitted[1].counts_at - 1us);
  for (const Submitted& request : b.submitted) EXPECT_LT(request.came_at, request.counts_at);

  reply(b, b.submitted[1], large);
  verdict_of(heard);
  EXPECT_TRUE(heard.body == large);
}

TEST_F(RelayTest, WhatWasPassedOnIsUnknownIfTheOwnerDiesAndIsNeverSentAgain) {
  const Heard& heard = send();
  ASSERT_TRUE(gets(b, 1));
  kill(b);
  tell(a, "c", 2);
  tell(c, "c", 2);
  EXPECT_EQ(verdict_of(heard), Verdict::kUnknown);
  EXPECT_FALSE(gets(c, 1));
}

TEST_F(RelayTest, ASilentOwnerIsFirstPassedNoMoreAndThenGivenUp) {
  warm_up();
  world.fabric.cut("b", "a");
  const Heard& passed = send();
  world.scheduler.run_for(RelayLink::kDoubt);
  const Heard& held = send();
  EXPECT_EQ(verdict_of(passed), Verdict::kUnknown);
  EXPECT_EQ(verdict_of(held), Verdict::kUnavailable);
  world.fabric.mend("b", "a");
  world.scheduler.run_for(3s);
  EXPECT_EQ(b.submitted.size(), 1u);
}

TEST_F(RelayTest, ASilentOwnerIsGivenUpSoonerOnceItsGuestHasAnother) {
  warm_up();
  world.fabric.cut("b", "a");
  const Heard& passed = send();
  world.scheduler.run_for(RelayLink::kDoubt / 2);
  tell(a, "c", 2);
  world.scheduler.run_for(50ms);
  EXPECT_FALSE(passed.verdict) << "after a planned move it would answer";
  world.scheduler.run_for(RelayLink::kDoubt / 2);
  EXPECT_EQ(passed.verdict, Verdict::kUnknown);
}

TEST_F(RelayTest, RequestsForADeadOwnerWaitInOrderForTheNext) {
  kill(b);
  send("1");
  world.scheduler.run_for(1s);
  tell(c, "c", 2);
  tell(a, "c", 2);
  send("2");
  ASSERT_TRUE(gets(c, 2));
  EXPECT_EQ(c.submitted[0].body + c.submitted[1].body, "12");
}

TEST_F(RelayTest, WhatAnOldOwnerHadNotSealedFollowsTheGuest) {
  const Heard& heard = send();
  ASSERT_TRUE(gets(b, 1));
  give_up(b, b.submitted[0], 1);
  world.scheduler.run_for(100ms);
  EXPECT_EQ(b.submitted.size(), 1u);

  tell(b, "c", 2);
  EXPECT_FALSE(gets(c, 1));
  tell(c, "c", 2);
  ASSERT_TRUE(gets(c, 1));
  reply(c, c.submitted[0]);
  EXPECT_EQ(verdict_of(heard), Verdict::kReplied);
  EXPECT_EQ(heard.gateway_url, "http://c");
}

TEST_F(RelayTest, GatewaysThatEachNameTheOtherMakeNoLoop) {
  tell(a, "b", 2);
  tell(b, "a", 1);
  EXPECT_EQ(verdict_of(send()), Verdict::kUnavailable);
  EXPECT_EQ(a.relay->counters().passed_on + b.relay->counters().passed_on, 1u);
}

TEST_F(RelayTest, AGuestThatHasStoppedIsRefusedWithoutAWait) {
  tell(a, "", 0);
  const sim::Instant sent = now();
  EXPECT_EQ(verdict_of(send()), Verdict::kUnavailable);
  EXPECT_LT(now() - sent, 10ms);
}

TEST_F(RelayTest, TheOwnerChecksTheCallersTokenTooEvenAfterASecondHop) {
  b.refused_token = token;
  EXPECT_EQ(verdict_of(send()), Verdict::kUnavailable);
  std::swap(b.refused_token, c.refused_token);
  tell(b, "c", 2);
  tell(c, "c", 2);
  EXPECT_EQ(verdict_of(send()), Verdict::kUnavailable);
  EXPECT_TRUE(b.submitted.empty() && c.submitted.empty());
}

TEST_F(RelayTest, TheOwnerOfAGuestWithATokenRefusesWhatAGatewayOfAnOlderFormatPassesOn) {
  b.refused_token = token = 0;
  EXPECT_EQ(verdict_of(send()), Verdict::kUnavailable);
  EXPECT_TRUE(b.submitted.empty());
}

TEST_F(RelayTest, AnOwnerThatIsBehindTakesANewTokenOnTheWordOfAGatewayThatIsNot) {
  key = CheckedKey::join(key, "new");
  b.refused_token = token;
  ++a.version;
  send();
  EXPECT_TRUE(gets(b, 1));
}

TEST_F(RelayTest, WhatWasReadBeforeATokenWasSetIsPassedOnForTheOwnerToCheck) {
  a.refused_token = b.refused_token = token = kNoToken;
  send();
  EXPECT_TRUE(gets(b, 1));
}

TEST_F(RelayTest, ItsWordHoldsAfterASecondHop) {
  key = CheckedKey::join(key, "new");
  b.refused_token = c.refused_token = kNewerToken;
  ++a.version;
  tell(b, "c", 2);
  tell(c, "c", 2);
  send();
  EXPECT_TRUE(gets(c, 1));
}

TEST_F(RelayTest, ButNotIfTheKeyLacksThatTokenWhichTheOwnerCouldNotPutIn) {
  b.refused_token = token;
  ++a.version;
  EXPECT_EQ(verdict_of(send()), Verdict::kUnavailable);
  EXPECT_TRUE(b.submitted.empty());
}

TEST_F(RelayTest, TheOwnerHoldsPassedBytesToTheGuestsAllowance) {
  b.admits = false;
  const Heard& heard = send();
  world.scheduler.run_for(UploadLines::kLongestWait - 1s);
  EXPECT_FALSE(heard.verdict);
  world.scheduler.run_for(2s);
  EXPECT_EQ(heard.verdict, Verdict::kRateLimited);
  EXPECT_TRUE(b.submitted.empty());
}

TEST_F(RelayTest, AnUploadWaitsForItsTurnAndTheNextOfItsConnectionStaysBehindIt) {
  b.admits = false;
  send("upload");
  world.scheduler.run_for(1s);
  b.admits = true;
  send("next");
  ASSERT_TRUE(gets(b, 2));
  EXPECT_EQ(b.submitted[0].key + b.submitted[0].body + b.submitted[1].body, "keyuploadnext");
}

TEST_F(RelayTest, AnUploadThatIsWithdrawnOrLosesItsTokenWhileItWaitsIsNotDelivered) {
  b.admits = false;
  const Heard& withdrawn = send();
  const Heard& revoked = send("other", kNeighbour);
  world.scheduler.run_for(1s);
  a.relay->withdraw({kShop, {{7, 0}}});
  EXPECT_EQ(verdict_of(withdrawn), Verdict::kUnavailable);
  b.refused_token = token;
  b.admits = true;
  EXPECT_EQ(verdict_of(revoked), Verdict::kUnavailable);
  EXPECT_TRUE(b.submitted.empty());
}

TEST_F(RelayTest, AnUploadBehindTenSecondsOfOthersIsRefusedAtOnce) {
  b.admits = false;
  bandwidth_mib = 1;
  for (int sent = 0; sent < 11; ++sent) send(Bytes(1 << 20, 'x'));
  world.scheduler.run_for(2s);
  EXPECT_EQ(std::ranges::count(answers, Verdict::kRateLimited, &Heard::verdict), 1);
  b.admits = true;
  EXPECT_TRUE(gets(b, 10));
}

TEST_F(RelayTest, AGuestThatFillsItsQueueIsRefusedAndItsNeighbourIsNot) {
  kill(b);
  const Bytes large(kMaxBody, 'x');
  for (int sent = 0; sent < 16; ++sent) send(large);
  EXPECT_EQ(answers.back().verdict, Verdict::kUnavailable);
  EXPECT_FALSE(send(large, kNeighbour).verdict);
}

TEST_F(RelayTest, LargeMessagesThatFillALinkCostANeighbourNoSmallOneEitherWay) {
  warm_up();
  const Bytes large(kMaxBody, 'x');
  constexpr size_t kTooMany = 70;
  for (size_t sent = 0; sent < kTooMany; ++sent) send();
  const Heard& last_large = answers.back();
  const Heard& neighbours = send("pay", kNeighbour);
  ASSERT_TRUE(gets(b, kTooMany + 1));
  for (Submitted& request : b.submitted) reply(b, request, request.guest == kShop ? large : "paid");
  EXPECT_EQ(verdict_of(neighbours), Verdict::kReplied);
  EXPECT_EQ(verdict_of(last_large), Verdict::kUnknown);

  for (size_t sent = 0; sent < kTooMany; ++sent) send(large);
  EXPECT_EQ(answers.back().verdict, Verdict::kUnavailable);
  EXPECT_FALSE(send("pay", kNeighbour).verdict);
}

TEST_F(RelayTest, AGuestsLargeMessagesRunOnlyASecondAheadOfItsAllowanceEitherWay) {
  warm_up();
  const Bytes large(kMaxBody, 'x');
  // 100 MiB a second, which the link carries, is three times the allowance.
  for (int sent = 0; sent < 100; ++sent) {
    send(large);
    world.scheduler.run_for(10ms);
  }
  world.scheduler.run_for(100ms);
  EXPECT_GT(b.submitted.size(), 50u);
  for (const Submitted& request : b.submitted)
    EXPECT_LT(request.counts_at - request.came_at, 1100ms);

  for (Submitted& request : b.submitted) {
    reply(b, request, large);
    world.scheduler.run_for(10ms);
  }
  world.scheduler.run_for(100ms);
  for (const Heard& heard : answers) EXPECT_LT(heard.leaves_at.value_or(now()) - now(), 1s);
}

TEST_F(RelayTest, AHopCarriesAllThatItsGuestsBandwidthAllowsEitherWay) {
  bandwidth_mib = 200;
  warm_up();
  const Bytes large(kMaxBody, 'x');
  for (int sent = 0; sent < 150; ++sent) {
    send(large);
    world.scheduler.run_for(5ms);
  }
  ASSERT_TRUE(gets(b, 150));
  for (Submitted& request : b.submitted) {
    EXPECT_LT(std::chrono::abs(request.counts_at - request.came_at), 20ms);
    reply(b, request, large);
    world.scheduler.run_for(5ms);
  }
  for (const Heard& heard : answers) EXPECT_EQ(verdict_of(heard), Verdict::kReplied);
}

TEST_F(RelayTest, ALargeReplyCrossesOnceForAllTheRetriesThatJoinedItsRequest) {
  warm_up();
  for (int sent = 0; sent < 100; ++sent) send();
  ASSERT_TRUE(gets(b, 100));
  const SharedBytes large(Bytes(kMaxBody, 'x'));
  for (const Submitted& request : b.submitted) {
    request.respond({.verdict = Verdict::kReplied,
                     .reply = {false, {200, {}, large.view()}},
                     .leave_at = b.process.loop.now(),
                     .owner = &large});
  }
  world.scheduler.run_for(50ms);
  EXPECT_EQ(std::ranges::count(answers, large.view(), &Heard::body), 100);
}

TEST_F(RelayTest, ACorrectionOfTheClockHoldsNoGuestBackBehindAnothersRequests) {
  world.fabric.slow_down("a", {1ms, 0ns});
  warm_up();
  for (int sent = 0; sent < 20; ++sent) send(Bytes(kMaxBody, 'x'));
  ASSERT_TRUE(gets(b, 20));
  world.fabric.slow_down("a", {0ns, 0ns});
  world.scheduler.run_for(10ms);
  send("pay", kNeighbour);
  ASSERT_TRUE(gets(b, 21));
  EXPECT_LT(b.submitted.back().counts_at - now(), 2 * kAllowance);
}

TEST_F(RelayTest, MoreHeldRequestsThanAFrameCanCarryArePassedOnOrRefused) {
  const Bytes body(7000, 'x');
  constexpr size_t kSent = 12'000;
  for (size_t sent = 0; sent < kSent; ++sent) send(body, GuestId{1 + sent % 6});
  const auto refused = [&] {
    return std::ranges::count(answers, std::optional(Verdict::kUnavailable), &Heard::verdict);
  };
  world.scheduler.run_for(3s);
  EXPECT_GT(b.submitted.size(), kSent / 2);
  EXPECT_EQ(b.submitted.size() + refused(), kSent);
}

TEST_F(RelayTest, MoreRepliesAtOnceThanAFrameCanCarryAllEndInAnAnswer) {
  constexpr size_t kSent = 12'000;
  for (size_t sent = 0; sent < kSent; ++sent) send("pay", GuestId{1 + sent % 6});
  ASSERT_TRUE(gets(b, kSent));
  const Bytes body(8000, 'x');
  for (Submitted& request : b.submitted) reply(b, request, body);
  verdict_of(answers.back());
  EXPECT_TRUE(answers[kSent / 2].body == body);
  EXPECT_EQ(a.relay->counters().unknown, 0u) << "The link stays";
}

TEST_F(RelayTest, AGatewayThatLeavesIsPassedNoMoreAndAnswersWhatItHas) {
  const Heard& heard = send();
  ASSERT_TRUE(gets(b, 1));
  bool drained = false;
  b.relay->drain([&] { drained = true; });
  world.scheduler.run_for(10ms);
  send();
  EXPECT_FALSE(gets(b, 2));
  EXPECT_FALSE(drained);
  reply(b, b.submitted[0]);
  EXPECT_EQ(verdict_of(heard), Verdict::kReplied);
  EXPECT_TRUE(world.scheduler.run_until([&] { return drained; }, 1s));
}

TEST(PeerClock, FollowsADriftAndNotALoad) {
  PeerClock clock;
  RealTime now;
  const auto observe_for = [&](Duration length, Duration lag, Duration load) {
    for (const RealTime end = now + length; now < end; now += 250ms) {
      clock.observe(now - lag - (now.time_since_epoch() % 1s == 0ns ? 0ns : load), now);
    }
  };
  observe_for(20s, 1h, 0ns);
  observe_for(20s, 1h + 50us, 30ms);
  EXPECT_EQ(clock.lag(), 1h);
  observe_for(20s, 1h + 1ms, 30ms);
  EXPECT_EQ(clock.lag(), 1h + 1ms);
}

TEST_F(RelayTest, AGatewayThatThawsPassesNoOldCallOfASiblingOn) {
  warm_up();
  std::optional<Verdict> verdict;
  a.relay->pass_on(kShop, {}, {key, {"POST", "/"}}, Await::kReply,
                   [&](const Answer& answer) { verdict = answer.verdict; },
                   {.time = a.process.loop.now() - 3s, .token = kSiblingToken});
  EXPECT_EQ(verdict, Verdict::kUnavailable);
}

}  // namespace
}  // namespace tercet::gateway
