// How hard a node is pressed, by its own heartbeats. A tenant can raise these figures only by
// really loading the node, which sets them apart from what gateways report of a guest's replicas.
#pragma once

#include <algorithm>
#include <optional>

#include "cluster/records/messages.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

struct NodeLoad {
  // When it last waited for a core much of the time, or its heartbeat came late.
  RealTime strained_at = RealTime::min();

  // Of a host, over timings::kHeatMemory: the share of its cores that is taken, or the number of
  // its threads that wait for one, whichever is more.
  double heat = 0;
  GuestId busiest;

  // Of a gateway, over timings::kMissMemory: the share of samples in which it missed a tick.
  double misses = 0;
  RealTime missed_at = RealTime::min();
  Duration delay{};                       // Of its last heartbeat, beyond that of the quickest.
  RealTime stalled_at = RealTime::min();  // When it last skipped a heartbeat, by its own clock.
};

class LoadMeter {
 public:
  // The heartbeat took `delay` longer to arrive than the quickest did.
  void hear(Role role, const cluster::Heartbeat& heartbeat, Duration delay, RealTime now) {
    // A node that was kept from running, as by a hypervisor, sends its heartbeat late.
    const Duration gap = now - std::exchange(heard_at_, now) - cluster::heartbeat_period(role);
    if (last_ && std::max(delay, gap) > timings::kMessageDelay) load_.strained_at = now;
    load_.delay = delay;
    const double between = to_seconds(heartbeat.sent_at) - to_seconds(sent_at_);
    if (last_ && between > to_seconds(2 * cluster::heartbeat_period(role))) load_.stalled_at = now;
    sent_at_ = heartbeat.sent_at;
    if (!last_) last_ = heartbeat;
    const double span = to_seconds(heartbeat.sent_at) - to_seconds(last_->sent_at);
    if (span < to_seconds(timings::kLoadSample)) return;
    const auto share = [&](Duration cluster::Effort::*total) {
      return (to_seconds(heartbeat.effort.*total) - to_seconds(last_->effort.*total)) / span;
    };
    const double waiting = share(&cluster::Effort::waited);
    if (waiting >= (role == Role::kHost ? kStrainOfAHost : kStrainOfAGateway)) {
      load_.strained_at = now;
    }
    if (waiting > 0) load_.missed_at = now;
    // A sample counts for no more because it is long, or one pause would pass for lasting trouble.
    const auto blend = [&](double& mean, double sample, Duration memory) {
      mean += (sample - mean) * to_seconds(timings::kLoadSample) / to_seconds(memory);
    };
    blend(load_.misses, waiting > 0 ? 1 : 0, timings::kMissMemory);
    blend(load_.heat, std::clamp(std::max(share(&cluster::Effort::busy), waiting), 0.0, kMostHeat),
          timings::kHeatMemory);
    load_.busiest = heartbeat.effort.busiest;
    last_ = heartbeat;
  }

  const NodeLoad& load() const { return load_; }

 private:
  static constexpr double kStrainOfAHost = 1;  // One of its threads is always waiting.
  static constexpr double kStrainOfAGateway = 0.25;
  static constexpr double kMostHeat = 2;

  NodeLoad load_;
  std::optional<cluster::Heartbeat> last_;  // The one that began this sample.
  RealTime heard_at_;
  Duration sent_at_{};
};

}  // namespace tercet::controller
