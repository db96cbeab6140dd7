// A guest that does most of a payment's work when its calls' results come, on seats that differ.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "protocol/core/limits.h"
#include "protocol/schedule/schedule.h"

namespace tercet::protocol {
namespace {

class PaymentsOnSeats final : private Schedule::Seats {
 public:
  explicit PaymentsOnSeats(unsigned seed) : random_(seed) {
    Entry first{.index = 1};
    schedule_.begin_epoch(first);
    schedule_.on_tick({.can_seal = true}, now_);
    schedule_.meter_leak_through(*this);
    schedule_.admission().set_voting_seats(0b111);
  }

  // The load goes evenly `from` one share of the seats' capacity `to` another. Returns the share
  // that was served.
  double offer(Duration span, double from, double to) {
    const uint64_t before = replies_;
    for (Duration passed{}; passed < span; passed += kTick) {
      for (due_ += kEachTick * std::lerp(from, to, to_seconds(passed) / to_seconds(span));
           due_ >= 1; --due_) {
        if (!schedule_.refusal(now_ - kTick)) inputs_.push_back({.came = now_});
      }
      step();
    }
    return static_cast<double>(replies_ - before) / (kEachTick * (span / kTick));
  }
  int64_t bits_owed() const { return schedule_.leak_count(now_).debt / time_to_pay_off(1); }
  bool is_cut() const { return schedule_.is_overloaded(); }

 private:
  static constexpr Duration kTick = Timing{}.tick;
  static constexpr int kEachTick = 5;  // The payments that a seat can run, on average.
  static constexpr int kClockOverSeats = 4;
  static constexpr std::array<Duration, 2> kCallsTake = {24ms, 320ms};
  static constexpr int kInputsOfPayment = 1 + kCallsTake.size();

  struct Payment {
    VirtualTime came;
    size_t calls = 0;
  };
  struct Seat {
    std::deque<std::pair<VirtualTime, double>> queue;  // Steps, and the inputs left of each.
    VirtualTime reached;
    double speed = 1;
  };

  void step() {
    AdmissionBudget& budget = schedule_.admission().budget();
    while (!schedule_.congestion() && !results_.empty() && results_.begin()->first <= now_) {
      inputs_.push_back(results_.extract(results_.begin()).mapped());
      budget.on_results(1, now_);
    }
    int taken = 0;
    for (; !inputs_.empty() && taken < kClockOverSeats * kEachTick * kInputsOfPayment; ++taken) {
      outputs_.emplace_back(now_, inputs_.front());
      inputs_.pop_front();
    }
    for (Slot slot = 0; slot < kSeats; ++slot) work(slot, taken);
    std::array reached = {seats_[0].reached, seats_[1].reached, seats_[2].reached};
    std::ranges::sort(reached);
    schedule_.on_reached(reached[1]);
    const VirtualTime due =
        schedule_.release_outputs(now_, now_, outputs_.empty() ? kNever : outputs_.front().first);
    for (; !outputs_.empty() && outputs_.front().first < due; outputs_.pop_front()) {
      const auto [made, payment] = outputs_.front();
      if (payment.calls < kCallsTake.size()) {
        results_.emplace(now_ + kCallsTake.at(payment.calls),
                         Payment{payment.came, payment.calls + 1});
      } else {
        ++replies_;
        budget.on_reply(kTick / kEachTick / kClockOverSeats, made - payment.came, now_);
      }
    }
    now_ += kTick;
    Schedule::Hosts hosts{.can_seal = true};
    if (reached[1] < now_ - kMaxQuorumLag) hosts.congestion = Congestion::kHostsBehind;
    schedule_.on_tick(hosts, now_);
  }

  void work(Slot slot, int inputs) {
    auto& [queue, reached, speed] = seats_.at(slot);
    if (random_() % 16 == 0) speed = 0.75 + random_() % 51 / 100.0;
    queue.emplace_back(now_, inputs);
    for (double left = speed * kEachTick * kInputsOfPayment; !queue.empty(); queue.pop_front()) {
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
  std::mt19937 random_;
  std::array<Seat, kSeats> seats_;
  double due_ = 0;
  std::deque<Payment> inputs_;
  std::deque<std::pair<VirtualTime, Payment>> outputs_;  // With when each was made.
  std::multimap<VirtualTime, Payment> results_;
  uint64_t replies_ = 0;
};

// A spent meter makes each call wait 2 s, and payments then time out.
void expect_to_be_served_after_a_rise(Duration rise, double times) {
  constexpr unsigned kSeeds = 12;
  double served = 0;
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    PaymentsOnSeats payments(seed);
    payments.offer(3s, 0.2, 0.2);
    if (rise > 0s) payments.offer(rise, 0.2, times);
    payments.offer(10s, times, times);
    served += payments.offer(20s, times, times) / kSeeds;
    EXPECT_LT(payments.bits_owed(), kDebtBands.back().bits) << seed;
    payments.offer(10s, 0.2, 0.2);
    EXPECT_FALSE(payments.is_cut()) << seed;
  }
  EXPECT_GT(served, 0.75);
}

TEST(OverloadedPayments, AreServedAfterASuddenRise) { expect_to_be_served_after_a_rise(0s, 3); }
TEST(OverloadedPayments, AreServedAfterASlowRise) { expect_to_be_served_after_a_rise(10s, 1.5); }

}  // namespace
}  // namespace tercet::protocol
