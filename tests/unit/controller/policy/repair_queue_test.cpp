#include "controller/policy/repair_queue.h"

#include "unit/controller/policy/paper_cluster.h"

namespace tercet::controller {
namespace {

class Repairs : public testing::Test, protected PaperCluster {
 protected:
  using Harm = RepairQueue::Harm;

  Repairs() : PaperCluster(3) {}

  GuestId ask(Harm harm, const Tenant& tenant = "acme") {
    const int first = next_host_ += 4;
    Guest& guest = add_guest({first, first + 1, first + 2}, tenant);
    add_learner(guest, first + 3, first);
    if (queue.admit_or_enqueue(guest, harm)) begin(guest.id());
    return guest.id();
  }

  void pass(Duration duration, Duration gateways_delay = 0s) {
    for (const RealTime end = now + duration; now < end; now += 25ms) {
      for (const int number : {1, 2, 3}) {
        status_of(gateway(number)).heard_at = now;
        status_of(gateway(number)).load.delay = gateways_delay;
      }
      queue.review(observe());
      while (const auto next = queue.pop()) begin(*next);
    }
  }

  void finish(GuestId guest) { guests.at(guest).record.assignment.learner.reset(); }

  RepairQueue queue;
  std::vector<GuestId> begun;

 private:
  void begin(GuestId guest) { queue.begin(guests.at(begun.emplace_back(guest)), now); }

  int next_host_ = 0;
};

TEST_F(Repairs, AMachinesWorthBeginWithinAQuarterOfASecondAndNoMore) {
  for (int n = 0; n < 200; ++n) ask(Harm::kHostIsLost);
  EXPECT_EQ(begun.size(), 16u);
  pass(250ms);
  EXPECT_EQ(begun.size(), 96u);
  pass(10s);
  EXPECT_EQ(begun.size(), 96u);
  EXPECT_TRUE(queue.is_congested());
}

TEST_F(Repairs, ALargeFleetHasOneUnderWayForEachHostThatIsLeft) {
  for (int n = 0; n < 600; ++n) ask(Harm::kHostIsLost);
  for (int n = 0; n < 397; ++n) set_host(10'000 + n, 4, "rack");
  pass(325ms);
  EXPECT_EQ(begun.size(), 400u);
  pass(1s);
  EXPECT_EQ(begun.size(), 400u);
}

TEST_F(Repairs, HeartbeatsThatOnlyWaitedForTheLeaderDoNotCloseTheWindow) {
  for (const int number : {1, 2, 3}) status_of(gateway(number)).unread_for = 150ms;
  for (int n = 0; n < 200; ++n) ask(Harm::kHostIsLost);
  pass(1s, 180ms);
  ASSERT_EQ(begun.size(), 96u);
  pass(1s, 220ms);
  for (size_t at = 0; at < 96; ++at) finish(begun[at]);
  pass(1s, 220ms);
  EXPECT_EQ(begun.size(), 96u + 16);
}

TEST_F(Repairs, WhileGatewaysLagFewAreUnderWayAndTheWorstHarmGoesFirst) {
  for (int n = 0; n < 16; ++n) ask(Harm::kHostIsLost);
  ask(Harm::kGuestIsPaused, "other");
  const GuestId worst = ask(Harm::kHostIsLost);
  finish(begun.front());
  pass(25ms, 1s);
  ASSERT_GT(begun.size(), 16u);
  EXPECT_EQ(begun[16], worst);

  pass(1s, 1s);
  const size_t before = begun.size();
  for (int n = 0; n < 50; ++n) ask(Harm::kHostIsLost);
  pass(1s, 1s);
  EXPECT_EQ(begun.size(), before);
}

TEST_F(Repairs, OneTenantNeitherCongestsTheQueueNorHoldsUpAnother) {
  for (int n = 0; n < 200; ++n) ask(Harm::kGuestIsPaused);
  pass(2s);
  EXPECT_FALSE(queue.is_congested());
  EXPECT_FALSE(queue.is_waiting(ask(Harm::kGuestIsPaused, "other")));
}

TEST_F(Repairs, ThoseThatALaterOneHasOvertakenGiveUpTheirPlaces) {
  for (int n = 0; n < 200; ++n) ask(Harm::kHostIsLost);
  pass(1s);
  finish(begun.back());
  pass(3s);
  EXPECT_EQ(begun.size(), 97u);
  pass(3s);
  EXPECT_GT(begun.size(), 170u);
}

}  // namespace
}  // namespace tercet::controller
