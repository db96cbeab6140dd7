// An overload of seats that differ, so that single ones often decide, and the leak meter charges.
#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "protocol/core/limits.h"
#include "protocol/schedule/schedule.h"

namespace tercet::protocol {
namespace {

class MeteredOverload : public testing::TestWithParam<int>, private Schedule::Seats {
 protected:
  static constexpr double kEachTick = 3;  // What a seat can run, on average.

  struct Outcome {
    double served = 0;  // As a share of that.
    Duration p99{};
    int refused = 0;
  };

  MeteredOverload() {
    Entry first{.index = 1};
    schedule_.begin_epoch(first);
    schedule_.on_tick(kHealthy, now_);
    schedule_.meter_leak_through(*this);
    schedule_.admission().set_voting_seats(0b111);
  }

  Outcome run(Duration span, int each_tick) {
    std::vector<Duration> latencies;
    int refused = 0;
    for (const VirtualTime end = now_ + span; now_ < end;) {
      int admitted = 0;
      for (int each = 0; each < each_tick; ++each) admitted += !schedule_.refusal(now_ - kTick);
      refused += each_tick - admitted;
      unanswered_.insert(unanswered_.end(), admitted, now_);
      for (Slot slot = 0; slot < kSeats; ++slot) work(slot, admitted);
      std::array reached = {seats_[0].reached, seats_[1].reached, seats_[2].reached};
      std::ranges::sort(reached);
      schedule_.on_reached(reached[1]);
      const VirtualTime due =
          schedule_.release_outputs(now_, now_, unanswered_.empty() ? kNever : unanswered_.front());
      for (; !unanswered_.empty() && unanswered_.front() < due; unanswered_.pop_front()) {
        latencies.push_back(now_ - unanswered_.front());
      }
      now_ += kTick;
      Schedule::Hosts hosts = kHealthy;
      if (reached[1] < now_ - kMaxQuorumLag) hosts.congestion = Congestion::kHostsBehind;
      schedule_.on_tick(hosts, now_);
    }
    std::ranges::sort(latencies);
    return {latencies.size() / (kEachTick * (span / kTick)),
            latencies.empty() ? Duration::max() : latencies.at(latencies.size() * 99 / 100),
            refused};
  }
  void owe(int bits) { schedule_.inherit_leak_debt(time_to_pay_off(bits), now_); }
  void speed_hosts_up(double times) { speed_of_all_ = times; }
  // Each seat then says nothing for 80 ms of every second, at a time of its own.
  void begin_stalls() { has_stalls_ = true; }
  int64_t bits_owed() const { return schedule_.leak_count(now_).debt / time_to_pay_off(1); }

 private:
  static constexpr Duration kTick = Timing{}.tick;
  static constexpr Schedule::Hosts kHealthy{.can_seal = true};

  struct Seat {
    std::deque<std::pair<VirtualTime, double>> queue;  // Steps, and the requests left of each.
    VirtualTime reached;
    double speed = 1;
  };

  void work(Slot slot, int admitted) {
    auto& [queue, reached, speed] = seats_.at(slot);
    if (random_() % 16 == 0) speed = 0.6 + random_() % 81 / 100.0;
    queue.emplace_back(now_, admitted);
    if (has_stalls_ && (now_.time_since_epoch() + slot * 328ms) % 1s < 80ms) return;
    for (double left = speed_of_all_ * speed * kEachTick; !queue.empty(); queue.pop_front()) {
      left -= std::exchange(queue.front().second, queue.front().second - left);
      if (left < 0) break;
    }
    reached = queue.empty() ? now_ + kTick : queue.front().first;
    schedule_.admission().on_progress(
        slot, {now_, queue.empty() ? std::nullopt : std::optional(reached)}, now_);
  }

  size_t count_completed(VirtualTime due, Index) const override { return count_executed(due); }
  Rung take_rung_needed() override { return 0; }
  VirtualTime first_incomplete(VirtualTime) const override { return kNever; }
  size_t count_logged(VirtualTime) const override { return kSeats; }
  size_t count_executed(VirtualTime due) const override {
    return std::ranges::count_if(seats_, [&](const Seat& seat) { return seat.reached >= due; });
  }

  Schedule schedule_{Timing{}, {}};
  VirtualTime now_;
  std::mt19937 random_{static_cast<unsigned>(GetParam())};
  std::array<Seat, kSeats> seats_;
  double speed_of_all_ = 1;
  bool has_stalls_ = false;
  std::deque<VirtualTime> unanswered_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MeteredOverload, testing::Range(0, 12));

TEST_P(MeteredOverload, LeavesNoWaitBehindHoweverLongItLasted) {
  run(3s, 1);
  run(10s, 9);
  const Outcome during = run(GetParam() % 2 == 0 ? 10s : 300s, 9);
  EXPECT_GT(during.served, 0.5);
  run(10s, 1);
  EXPECT_LT(bits_owed(), kDebtBands.back().bits);
  EXPECT_EQ(run(3s, 1).p99, 0ms);
}

TEST_P(MeteredOverload, ABurstThatACutGuestIsAllowedCostsNothing) {
  run(3s, 1);
  run(30s, 9);
  run(1s, 0);
  const int64_t before = bits_owed();
  ASSERT_LT(run(40ms, 100).refused, 350);
  run(2s, 0);
  EXPECT_LE(bits_owed(), before);
}

// Promise 4: the bound is never kept by refusing.
TEST_P(MeteredOverload, HostsThatHaveRoomAgainGetTheirLoadBackWhateverIsOwed) {
  owe(std::array{0, 60, 120}.at(GetParam() % 3));
  run(5s, 2);
  for (const auto& [overload, recovery] : {std::pair(3s, 10s), std::pair(300s, 30s)}) {
    speed_hosts_up(1);
    run(overload, 6);
    speed_hosts_up(4);
    run(recovery, 6);
    EXPECT_EQ(run(10s, 6).refused, 0) << "after " << overload.count() << " s";
  }
}

class StallingHosts : public MeteredOverload {};
INSTANTIATE_TEST_SUITE_P(Seeds, StallingHosts, testing::Values(1));

// An open bug, so the promise is expected to fail. This test fails once the bug is gone.
TEST_P(StallingHosts, OpenBugGetTheirLoadBackOnceTheyHaveRoomAgain) {
  run(5s, 2);
  run(300s, 6);
  speed_hosts_up(4);
  begin_stalls();
  run(1min, 6);
  const int refused = run(10s, 6).refused;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused, 0), "refused");
}

// An open bug, so the p99 is expected to fail. This test fails once the bug is gone.
TEST_P(MeteredOverload, OpenBugAnswersWhatIsAdmittedPromptlyThoughTheMeterIsSpent) {
  static constexpr Duration kLongestP99 = 3s;
  run(3s, 1);
  owe(120);
  const Outcome during = run(120s, 9);
  EXPECT_GT(during.served, 0.8);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(during.p99, kLongestP99), "kLongestP99");
}

TEST(WaivedWait, ComesBackWithTheNextChargeAndNeverSparesASpentMeter) {
  const VirtualTime now;
  LeakMeter meter{Timing{}};
  meter.owe_at_least(now + time_to_pay_off(60));
  meter.waive_wait();
  EXPECT_EQ(meter.rung(now), 0u);
  meter.on_answer(LeakQuestion::kStep, 1, now);
  EXPECT_GT(meter.rung(now), 0u);
  meter.owe_at_least(now + time_to_pay_off(kDebtBands.back().bits + 1));
  meter.waive_wait();
  EXPECT_EQ(meter.rung(now), top_rung(Timing{}));
}

}  // namespace
}  // namespace tercet::protocol
