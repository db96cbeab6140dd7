// A gateway as a process, with real sockets, clocks and threads.
#pragma once

#include <optional>
#include <string>

#include "common/base/result.h"
#include "node/core/options.h"

namespace tercet::gateway {

struct GatewayProcessOptions : node::NodeOptions {
  std::string url;  // Empty to derive it.
  // Empty if it is shared. A gateway of a tenant's own has no neighbours to time: on a shared one
  // they got up to 25 bit/s, and from another process nothing was decoded, though later attacks did
  // get through on the same machine. It is off because it takes a process, and at best a machine,
  // for each tenant. Turn it on for a tenant who cannot accept that leak. See
  // journal/sharing-a-gateway.md and journal/attacking-again.md.
  std::string tenant;
  // With these it serves HTTPS, which keeps clients' traffic secret and whole. It is off because it
  // needs the operator's certificate. A request took 32 us with it, and 14 without. Turn it on for
  // any client that is not on this machine. See journal/what-http-costs.md.
  std::string tls_certificate;
  std::string tls_key;
  std::string tls_folder;
  std::string call_authority;
  // Guests' calls go through it, so partners see one address. It is off because it is the
  // operator's to run, and adds a round trip to each connection. Turn it on if a bank lists its
  // callers' addresses. See journal/partners.md.
  std::string call_proxy;
  std::string call_proxy_auth;  // A file.
  std::vector<std::string> call_proxy_for;
  Address relay;  // Empty for any free port beside the admin port.
  // For hosts' calls to etcd. Empty to take none. With it, hosts can start while no controller
  // runs; how often that helps was not measured. It is off because it is one more port, which hosts
  // must be told of. Turn it on in any real cluster. See journal/one-host-is-one-host.md.
  Address proxy;
  std::optional<double> hop_allowance_ms;
  uint32_t threads = 0;  // For clients. 0 to suit the cores that it may use.
};

// Runs until SIGTERM or SIGINT, or until it cannot go on.
Result<> run_gateway(const GatewayProcessOptions& options);

}  // namespace tercet::gateway
