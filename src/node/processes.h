// The three kinds of process. Each runs until SIGTERM or SIGINT, or until it cannot go on.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "api/requests.h"
#include "base/ids.h"
#include "base/result.h"

namespace tercet::node {

struct NodeOptions {
  std::string id;
  std::string machine;  // Empty for this machine's name.
  Address listen;
  Address admin;          // Empty for the port after `listen`'s.
  std::string advertise;  // The name by which others reach it. Empty for the one listened on.
  std::vector<std::string> etcd;
  std::string credentials;  // A machine's folder: see credentials.h.
  bool no_tls = false;      // Takes only the token from the credentials.
  bool insecure = false;    // May listen beyond loopback in the clear, or with no token.
  bool allow_inject = false;
  std::string record_dir;  // Empty to refuse to record.
};

struct HostOptions : NodeOptions {
  std::string data_dir;
  uint32_t slots = 12;
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  uint32_t threads = 0;
  Duration etcd_backoff = 3s;
};

struct GatewayOptions : NodeOptions {
  std::string url;  // Empty to derive it.
  std::string tls_certificate;
  std::string tls_key;
  std::string call_authority;
};

struct ControllerOptions : NodeOptions {
  std::vector<std::string> tenant_calls;
  api::Pacing pacing;
};

Result<> run_host(const HostOptions& options);
Result<> run_gateway(const GatewayOptions& options);
Result<> run_controller(const ControllerOptions& options);

}  // namespace tercet::node
