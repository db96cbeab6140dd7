// A gateway as a process, with real sockets, clocks and threads.
#pragma once

#include <optional>
#include <string>

#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::gateway {

struct GatewayProcessOptions : node::NodeOptions {
  std::string url;     // Empty to derive it.
  std::string tenant;  // Empty if it is shared.
  std::string tls_certificate;
  std::string tls_key;
  std::string tls_folder;
  std::string call_authority;
  Address relay;  // Empty for any free port beside the admin port.
  Address proxy;  // For hosts' calls to etcd. Empty to take none.
  std::optional<double> hop_allowance_ms;
  uint32_t threads = 0;  // For clients. 0 to suit the cores that it may use.
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_gateway(const GatewayProcessOptions& options);

}  // namespace tercet::gateway
