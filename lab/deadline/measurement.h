// Watches guests for a while, and brings some of its own if asked. It slows no host.
#pragma once

#include "lab/deadline/curve.h"
#include "tools/client/cluster.h"

namespace tercet::deadline {

struct MeasurementPlan {
  Duration duration = 2min;
  std::vector<std::string> guests;  // Empty for all that have a schedule.
  uint32_t probes = 0;              // Guests of its own, which it then watches in place of those.
  double probe_rate = 1000;         // Requests a second, for each.
  Bytes payments_wasm;
  std::function<void(const std::string&)> on_progress = [](const std::string&) {};
};

Result<Curve> measure(const client::Cluster& cluster, const MeasurementPlan& plan);

}  // namespace tercet::deadline
