// Hosts that are offered three times what they can run, by clients that never retry.
#include "stage.h"

namespace tercet::gateway {
namespace {

class OverloadedHosts : public Stage {
 protected:
  struct Outcome {
    double served = 0;  // In requests a second.
    size_t refused = 0;
    Duration p50{}, p99{};
  };

  OverloadedHosts() { spec.env = {"WORK=100000"}; }

  void SetUp() override {
    Stage::SetUp();
    for (Machine& machine : machines) {
      machine.process->loop.pace.guest_piece = 20us;
      machine.process->loop.pace.cpu_percent = 2;
    }
  }

  // The requests of each `period` come together.
  Outcome offer(int per_second, Duration span, Duration period = 1ms) {
    std::vector<std::pair<sim::Instant, const Heard*>> sent;
    for (Duration passed = period; passed <= span; passed += period) {
      while (std::ssize(sent) < passed * per_second / 1s) {
        sent.emplace_back(world.scheduler.now(), &send());
      }
      world.scheduler.run_for(period);
    }
    Outcome outcome;
    std::vector<Duration> took;
    for (const auto& [at, heard] : sent) {
      EXPECT_TRUE(is_answered(*heard, 10s));
      if (heard->verdict == Verdict::kUnavailable) ++outcome.refused;
      else took.push_back(heard->when - at);
    }
    std::ranges::sort(took);
    outcome.served = took.size() / to_seconds(span);
    outcome.p50 = took.at(took.size() / 2);
    outcome.p99 = took.at(took.size() * 99 / 100);
    return outcome;
  }
};

TEST_F(OverloadedHosts, Explore) {
  const auto show = [&](Outcome o) { auto r = report(); fmt::print("served {} refused {} p50 {} p99 {} slips {} cuts {} slow {}\n", o.served, o.refused, o.p50/1ms, o.p99/1ms, r.slips, r.counters.slips_by_kind[14], r.slowdown); };
  const Duration period = atoi(getenv("PERIOD")) * 1ms;
  show(offer(10, 3s));
  for (int i = 0; i < 8; ++i) show(offer(atoi(getenv("RATE")), 10s, period));
  show(offer(10, 10s));
  show(offer(10, 3s));
}

}  // namespace
}  // namespace tercet::gateway
