// A controller as a process, with real sockets, clocks and threads.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/requests.h"
#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::controller {

struct ControllerProcessOptions : node::NodeOptions {
  std::string data_dir;  // For LineageMemory.
  // These let tenants have their guests call partners, and take host names. Both are empty by
  // default: a call to a host's port would time that host, and a name could be another's. List the
  // partners and the domains that tenants need. There is no gain to measure. See
  // journal/what-a-tenant-may-ask.md.
  std::vector<std::string> tenant_calls;
  std::vector<std::string> tenant_domains;
  api::Pacing pacing;
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_controller(const ControllerProcessOptions& options);

}  // namespace tercet::controller
