// Which processes a local cluster has, and on which ports. It is kept in the cluster's folder, so
// that each process comes back at the address where the others expect it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "cluster/api/requests.h"
#include "common/base/fields.h"
#include "common/base/result.h"

namespace tercet::launch {

// Whether the command line has a flag, such as "--slots".
using WasGiven = std::function<bool(const std::string& flag)>;

struct ClusterSettings {
  // These are in certificates, addresses and etcd's data, so they are chosen once.
  uint32_t slots = 12;
  uint32_t port = 8080;  // Of the first gateway; the others follow. 0 for any free ports.
  uint32_t etcd_members = 1;
  uint32_t machines = 1;  // How many machines the nodes claim to be spread over.
  uint32_t zones = 1;     // The machines are dealt out to these in turn.
  // A limit keeps snapshots from crowding out other traffic, and makes a copy take 5 ms a MiB where
  // it took 3. It is off because there is no network to protect. Set it to see what real machines
  // would do. See journal/a-fourth-replica.md.
  uint32_t transfer_mib = 0;
  std::string bind = "127.0.0.1";
  // As in NodeOptions, which says what it gains, why it is off and when to turn it on. So is
  // `insecure`. See journal/a-hosts-turn.md.
  bool no_tls = false;
  // Gateways serve HTTPS, at 32 us a request where they took 14. It is off so that curl works on
  // loopback with no authority to trust. Turn it on to try clients and proxies as they will really
  // run. See journal/what-http-costs.md.
  bool client_tls = false;
  bool insecure = false;
  std::string s3_url;      // As in ArchiverProcessOptions.
  std::string call_proxy;  // As in GatewayProcessOptions.
  // As in HostProcessOptions. It may change, for the hosts that start later.
  bool machine_code = false;
  bool shared_disk = false;  // See ControllerProcessOptions.
  // Only controllers read these, as they start.
  std::vector<std::string> tenant_calls;
  std::vector<std::string> tenant_domains;
  api::Pacing pacing;

  // Takes what was given of `asked`, and returns whether that changed what controllers read.
  // Fails if it would change one of the others.
  Result<bool> amend(const ClusterSettings& asked, const WasGiven& was_given);

  TERCET_FIELDS(slots, port, etcd_members, machines, zones, transfer_mib, bind, no_tls, client_tls,
                insecure, machine_code, shared_disk, call_proxy, s3_url, tenant_calls,
                tenant_domains, pacing)
};

// 0 for as many as there are, or in a new cluster the default.
struct Size {
  uint32_t hosts = 0;
  uint32_t gateways = 0;
  uint32_t controllers = 0;
  std::vector<std::string> dedicated_to;  // Beside `gateways`, each of these tenants has one.
  std::optional<uint32_t> archivers;      // None, one, or sets of three. Empty for what 0 is above.
};
inline const Size kDefaultSize = {.hosts = 9, .gateways = 1, .controllers = 1, .archivers = 3};

struct Place {
  std::string role;  // "etcd", "controller", "gateway", "host" or "archiver".
  uint32_t number = 0;
  uint16_t port = 0;
  uint16_t admin_port = 0;  // For etcd, the one for its peers.
  std::string tenant;       // Of a dedicated gateway.
  uint16_t proxy_port = 0;  // Of any gateway.

  std::string id() const { return role.front() + std::to_string(number); }
  TERCET_FIELDS(role, number, port, admin_port, tenant, proxy_port)
};

struct Layout {
  ClusterSettings settings;
  std::vector<Place> places;

  // Adds places, on ports reserved for `folder`, until there are this many. It removes none.
  Result<> grow_to(const Size& size, const std::filesystem::path& folder);
  std::vector<Place> all(std::string_view role) const;

  TERCET_FIELDS(settings, places)
};

}  // namespace tercet::launch
