// A controller as a process, with real sockets, clocks and threads.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/requests.h"
#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::controller {

struct ControllerProcessOptions : node::NodeOptions {
  std::vector<std::string> tenant_calls;
  std::vector<std::string> tenant_domains;
  api::Pacing pacing;
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_controller(const ControllerProcessOptions& options);

}  // namespace tercet::controller
