// What a gateway predicts for a silent host is what happens when that host is silent.
#include "stage.h"

namespace tercet::gateway {
namespace {

class Trials : public Stage {
 protected:
  static constexpr uint64_t kHiccups = 5;

  void serve_through_hiccups_of(size_t host) {
    Duration& pace = machines[host].process->loop.pace.guest;
    const Duration usual = pace;
    for (uint64_t hiccup = 0; hiccup < kHiccups; ++hiccup) {
      pace = 60ms;  // A job takes from a quarter of this to all of it.
      send();
      world.scheduler.run_for(12ms);
      pace = usual;
      world.scheduler.run_for(5s);  // Longer than the hold after a slip.
      world.scheduler.run_for(
          report().leak.value.debt);  // Or the meter's wait could hide the next.
      call();
    }
  }
  DeadlineTrials trials() const { return gateway->deadline_trials_of(spec.id); }
  uint64_t at_own_deadline(const SlipsByDeadline& slips) const {
    return slips.at(std::ranges::find(kTrialDeadlines, spec.timing.deadline) -
                    kTrialDeadlines.begin());
  }
};

TEST_F(Trials, PredictTheSlipsThatASlowHostThenCauses) {
  call();
  const DeadlineTrials before = trials();
  serve_through_hiccups_of(1);
  const DeadlineTrials healthy = trials();
  const auto predicted_without = [&](size_t host) {
    return at_own_deadline(healthy.without.at(host).slips) -
           at_own_deadline(before.without.at(host).slips);
  };
  EXPECT_EQ(healthy.late_steps, before.late_steps);
  EXPECT_EQ(predicted_without(0), kHiccups);
  EXPECT_EQ(predicted_without(1), 0u);

  machines[0].process->loop.pace.guest = 60ms;
  serve_through_hiccups_of(1);
  EXPECT_EQ(trials().late_steps - healthy.late_steps, kHiccups);
}

}  // namespace
}  // namespace tercet::gateway
