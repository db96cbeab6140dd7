#include "platform/loop/fair_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <optional>

namespace tercet::net {
namespace {

constexpr Party kLoud = party_of(GuestId{1}), kQuiet = party_of(GuestId{2});

class FairQueueTest : public testing::Test {
 protected:
  struct Client : FairQueue::Member {
    Client(FairQueue& queue, Party party, Duration cost)
        : Member(queue, party), party(party), cost(cost) {}
    Party party;
    Duration cost;
  };

  void add(Party party, int count, Duration cost = 100us) {
    while (count-- > 0) clients.emplace_back(queue, party, cost).line_up(now);
  }

  // Each client comes back at once. Returns each party's part of the time.
  std::map<Party, double> serve(Duration length) {
    std::map<Party, double> parts;
    for (const RealTime end = now + length; now < end;) {
      auto& client = static_cast<Client&>(queue.take());
      now += client.cost;
      queue.charge(client.cost);
      parts[client.party] += to_seconds(client.cost) / to_seconds(length);
      client.line_up(now);
    }
    return parts;
  }

  RealTime now{1h};
  FairQueue queue;
  std::deque<Client> clients;
};

TEST_F(FairQueueTest, MoreConnectionsOrCostlierOnesWinNoMoreTime) {
  add(kLoud, 1000, 400us);
  add(kQuiet, 1, 10us);
  EXPECT_NEAR(serve(1s)[kQuiet], 0.5, 0.01);
}

TEST_F(FairQueueTest, APartyThatWasIdleGoesFirstButHasSavedNothingUp) {
  add(kLoud, 100);
  Client& idle = clients.emplace_back(queue, kQuiet, 100us);
  serve(1s);
  idle.line_up(now);
  EXPECT_EQ(serve(100us)[kQuiet], 1);
  EXPECT_NEAR(serve(100ms)[kQuiet], 0.5, 0.01);
}

TEST_F(FairQueueTest, TheUrgentAndTheUnidentifiedKeepTheirPartHoweverManyGuestsAreBusy) {
  for (const auto& [party, part] : {std::pair{Party::kUrgent, 0.8}, {Party::kUnidentified, 0.5}}) {
    clients.clear();
    for (uint64_t guest = 1; guest <= 50; ++guest) add(party_of(GuestId{guest}), 10);
    add(party, 10);
    EXPECT_NEAR(serve(1s)[party], part, 0.02);
  }
}

TEST_F(FairQueueTest, APartyDoesNotPayForAPauseOfTheProcess) {
  add(kLoud, 10);
  add(kQuiet, 1, 20ms);
  serve(20ms);
  clients.back().cost = 100us;
  EXPECT_GT(serve(2ms)[kQuiet], 0);
}

TEST_F(FairQueueTest, ASurchargeIsPaidOffFirst) {
  add(kLoud, 1);
  add(kQuiet, 1);
  queue.surcharge(kLoud, 10ms);
  EXPECT_EQ(serve(10ms)[kLoud], 0);
  EXPECT_NEAR(serve(10ms)[kLoud], 0.5, 0.02);
}

TEST_F(FairQueueTest, OnlyThePartyWithTheCrowdWaitsForLong) {
  add(kLoud, 1000);
  add(kQuiet, 1);
  serve(1s);
  EXPECT_GT(queue.wait_of(kLoud, now), 190ms);
  EXPECT_EQ(queue.longest_wait(now), queue.wait_of(kLoud, now));
  EXPECT_LE(queue.wait_of(kQuiet, now), 100us);
  EXPECT_EQ(queue.wait_of(Party::kStrays, now), 0ns);
}

TEST_F(FairQueueTest, AMemberMayChangePartyOrGoAtAnyTime) {
  std::optional<FairQueue::Member> waiting(std::in_place, queue, kLoud);
  std::optional<FairQueue::Member> served(std::in_place, queue, Party::kUnidentified);
  served->line_up(now);
  waiting->line_up(now);
  waiting->join(kQuiet);
  EXPECT_EQ(queue.wait_of(kQuiet, now + 1s), 1s);
  EXPECT_EQ(&queue.take(), &*served);
  served.reset();
  waiting.reset();
  queue.charge(1ms);
  EXPECT_EQ(queue.size(), 0);
  EXPECT_EQ(queue.longest_wait(now + 1s), 0ns);
}

}  // namespace
}  // namespace tercet::net
