#include "protocol/schedule/throttle.h"

#include "busy_guest.h"

namespace tercet::protocol {
namespace {

// The guest is offered 2,000 requests a second.
class ThrottleTest : public testing::Test {
 protected:
  static constexpr int kOfferedInATick = 16;

  ThrottleTest() { guest.on_slip = std::bind_front(&Throttle::on_slip, &throttle); }

  // Returns the share that is admitted. `done_at` is when a step with so many requests is complete.
  double offer_for(Duration span, const std::function<VirtualTime(VirtualTime, int)>& done_at) {
    int offered = 0, admitted = 0;
    for (const VirtualTime end = guest.now + span; guest.now < end; offered += kOfferedInATick) {
      int requests = 0;
      for (int count = 0; count < kOfferedInATick; ++count) {
        requests += throttle.admits(guest.now, guest.budget);
      }
      admitted += requests;
      done[guest.now] = done_at(guest.now, requests);
      guest.run_for(timing.tick, [&](VirtualTime step) {
        return done.contains(step) ? done[step] : VirtualTime::max();
      });
    }
    return 1.0 * admitted / offered;
  }
  // Hosts that can run this share of what is offered.
  auto able_to_run(double share) {
    return [this, share](VirtualTime step, int requests) {
      const auto work = timing.tick * requests / (share * kOfferedInATick);
      busy_until = std::max(busy_until, step) + std::chrono::duration_cast<Duration>(work);
      return busy_until - timing.deadline;
    };
  }

  const Timing timing;
  BusyGuest guest{timing};
  Throttle throttle{timing};
  std::map<VirtualTime, VirtualTime> done;
  VirtualTime busy_until;
};

TEST_F(ThrottleTest, RefusesNothingForOutagesOrForHostsThatAreAlwaysLate) {
  for (const Duration stall : {30ms, 60ms, 600ms, 1500ms, 100ms, 200ms}) {
    const BusyGuest::Arrival arrival = stalling(guest.now, stall);
    EXPECT_EQ(offer_for(3s, [&](VirtualTime step, int) { return arrival(step); }), 1);
  }
  EXPECT_EQ(offer_for(1min, [](VirtualTime step, int) { return step + 200ms; }), 1);
}

class ThrottleAt : public ThrottleTest, public testing::WithParamInterface<double> {};
INSTANTIATE_TEST_SUITE_P(TimesTheCapacity, ThrottleAt, testing::Values(1.1, 1.3, 3));

TEST_P(ThrottleAt, ServesMostOfTheCapacityForLongAndIsNeverSuspended) {
  const double share = 1 / GetParam();
  offer_for(10s, able_to_run(share));
  for (int minute = 0; minute < 20; ++minute) {
    EXPECT_GT(offer_for(1min, able_to_run(share)), 0.8 * share);
    ASSERT_LE(guest.budget.owed(guest.now), timing.slip_burst);
  }
}

}  // namespace
}  // namespace tercet::protocol
