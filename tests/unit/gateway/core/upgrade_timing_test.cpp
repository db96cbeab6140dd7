// When an upgrade begins is seen by the guest, so no one host may have a say in it.
#include "stage.h"

namespace tercet::gateway {
namespace {

class UpgradeTiming : public Stage {
 protected:
  // From the order to its outcome, with some hosts paused as it is given.
  Duration time_an_upgrade(std::initializer_list<size_t> paused, Duration pause) {
    // Each is ordered at the same phase of the tick.
    next_order_ += 4s;
    world.scheduler.run_for(next_order_ - world.scheduler.now());
    for (const size_t host : paused) machines[host].process->loop.pause_for(pause);
    spec.upgrade = Upgrade{.to = revision_of(spec)};
    const uint64_t number = spec.upgrade->to.number = spec.revision + 1;
    if (!spec.first_revision) spec.first_revision = revision_of(spec);
    for (size_t host = 0; host < 3; ++host) {
      machines[host].host->set_replica_configs({{spec, assignment.epoch}});
    }
    gateway->assign(spec, assignment);

    EXPECT_TRUE(comes_to([&](const GuestReport& now) { return now.upgrade.number == number; }));
    EXPECT_EQ(report().upgrade.failure, "");
    spec = revised(spec, std::exchange(spec.upgrade, std::nullopt)->to);
    return world.scheduler.now() - next_order_;
  }
  static bool are_alike(Duration one, Duration other) { return abs(one - other) < 3ms; }

 private:
  sim::Instant next_order_ = world.scheduler.now() + 4s;
};

TEST_F(UpgradeTiming, OneSlowHostDoesNotMoveIt) {
  const Duration usual = time_an_upgrade({}, 0s);
  for (const Duration pause : {30ms, 200ms, 700ms}) {
    EXPECT_PRED2(are_alike, time_an_upgrade({0}, pause), usual);
  }
}

TEST_F(UpgradeTiming, TwoSlowHostsMoveItOnlyByWholeSteps) {
  const Duration usual = time_an_upgrade({}, 0s);
  EXPECT_PRED2(are_alike, time_an_upgrade({0, 1}, 200ms), usual);
  const Duration later = time_an_upgrade({0, 1}, 300ms);
  EXPECT_GT(later, usual + 400ms);
  EXPECT_PRED2(are_alike, time_an_upgrade({0, 1}, 450ms), later);
}

}  // namespace
}  // namespace tercet::gateway
