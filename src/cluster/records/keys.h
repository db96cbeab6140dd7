// Where everything lives in etcd. The prefixes nest, so that each kind of node follows exactly
// what concerns it with one watch.
#pragma once

#include <fmt/core.h>

#include <cctype>
#include <cstdlib>
#include <optional>
#include <string>
#include <utility>

#include "cluster/records/messages.h"
#include "common/base/ids.h"
#include "common/model/action.h"

namespace tercet::cluster::keys {

// Controllers follow all of this.
inline const std::string kState = "/tercet/state/";
inline const std::string kPulse = kState + "pulse";
inline const std::string kFormat = kState + "format";
inline const std::string kHosts = kState + "hosts/";
inline const std::string kControllers = kState + "controllers/";  // Every node follows this.
inline const std::string kDrains = kState + "drains/";
inline const std::string kArchivers = kState + "archivers/";
// Until no archiver names that one as its peer. See archiver/core/set_membership.h.
inline const std::string kForgottenArchivers = kState + "forgotten-archivers/";
inline const std::string kSite = kState + "site";  // See cluster/membership/site_id.h.
inline const std::string kRestores = kState + "restores/";
// Up to format 3, etcd kept modules. One that still does is refused.
inline const std::string kFormat3Modules = kState + "modules/";
inline const std::string kKept = kState + "kept/";  // Each host writes its own.
inline const std::string kTenants = kState + "tenants/";
inline const std::string kShares = kState + "shares/";
inline const std::string kBooks = kState + "books/";
inline const std::string kRevoked = kState + "revoked/";      // Every node follows this.
inline const std::string kWithdrawn = kState + "withdrawn/";  // Then TENANT/NAME.
inline const std::string kQuotas = kState + "quotas/";
inline const std::string kHeldNames = kState + "held/";
inline const std::string kSuccessions = kState + "successions/";
inline std::string succession(GuestId id) { return fmt::format("{}{}", kSuccessions, id); }
// See controller/state/register.h for these two.
inline const std::string kRegister = kState + "register";
inline const std::string kInRegister[] = {kTenants,   kQuotas,    kRevoked,
                                          kWithdrawn, kHeldNames, kSuccessions};
// While it is there, a host may bring a disk that this etcd does not know.
inline const std::string kRebuilding = kState + "rebuilding";

// The guests, and what a gateway must know to route requests to them.
inline const std::string kRoutes = kState + "routes/";
inline const std::string kLeader = kRoutes + "leader";
inline const std::string kDeadline = kRoutes + "deadline";
inline const std::string kGateways = kRoutes + "gateways/";
inline const std::string kGuests = kRoutes + "guests/";
inline const std::string kSpecs = kRoutes + "specs/";  // By the same names.
// Until it is there, this etcd may be the successor of a lost one, whose guests are still to come
// back. See Rebuilder.
inline const std::string kAllListed = kRoutes + "all-listed";
// While it is there, guests of a lost site are still to come back. See SiteRestorer.
inline const std::string kRestoringSite = kRoutes + "restoring-site";

// Each gateway follows kGateways, and these two extracts of kRoutes: see
// controller/state/directory_writer.h. The first has the same keys, but OwnerRecords under kGuests.
inline const std::string kDirectory = kState + "directory/";
inline std::string in_directory(const std::string& route) {
  return kDirectory + route.substr(kRoutes.size());
}
inline const std::string kDirectoryIsWhole = kDirectory + "whole";
// Then a gateway's id, a slash and a guest's name. It holds the guest's whole record.
inline const std::string kOwned = "/tercet/owned/";
inline std::string owned_by(const GatewayId& gateway) { return kOwned + gateway.value + "/"; }
inline std::optional<GatewayId> gateway_of_owned(const std::string& key) {
  if (!key.starts_with(kOwned)) return std::nullopt;
  return GatewayId{key.substr(kOwned.size(), key.rfind('/') - kOwned.size())};
}
inline std::string last_part_of(const std::string& key) { return key.substr(key.rfind('/') + 1); }

// Where each kind of node registers.
inline const std::pair<Role, std::string> kRegisters[] = {
    {Role::kHost, kHosts}, {Role::kGateway, kGateways}, {Role::kController, kControllers}};

// Each host follows its own. The prefix has nothing to do with tenants.
inline const std::string kReplicaConfigs = "/tercet/tenancies/";
inline std::string replica_configs(const HostId& host) {
  return kReplicaConfigs + host.value + "/";
}
inline std::optional<HostId> host_of_replica_config(const std::string& key) {
  if (!key.starts_with(kReplicaConfigs)) return std::nullopt;
  return HostId{key.substr(kReplicaConfigs.size(), key.rfind('/') - kReplicaConfigs.size())};
}
inline std::string replica_config(const HostId& host, GuestId guest) {
  return fmt::format("{}{}", replica_configs(host), guest);
}
inline GuestId id_at_end_of(const std::string& key) {
  return {std::strtoull(&key[key.rfind('/') + 1], nullptr, 10)};
}
inline bool is_replica_config(const std::string& key) { return std::isdigit(key.back()) != 0; }
// After the key of a replica config, it makes that of the config's spec.
inline const std::string kSpecSuffix = ".spec";
// The host's copy of its record under kKept, which it does not follow.
inline std::string own_kept(const HostId& host) { return replica_configs(host) + "kept"; }
// Written by the host itself: see host/main/disk_identity.h.
inline std::string disk_id(const HostId& host) { return replica_configs(host) + "deed"; }
// Written by the leader, once the host has shown a replica config with this cluster's seal.
inline std::string vouched(const HostId& host) { return replica_configs(host) + "vouched"; }

// Nobody follows these: they are read when needed.
inline std::string actions_of(const std::string& book) { return "/tercet/actions/" + book + "/"; }
inline std::string page_of_book(const std::string& book, uint64_t page) {
  return fmt::format("{}{}/", actions_of(book), page);
}
inline std::string action(const std::string& book, uint64_t number) {
  return fmt::format("{}{:02}", page_of_book(book, number / books::kPageSize),
                     number % books::kPageSize);
}
inline uint64_t number_of_action(const std::string& key) {
  const size_t line = key.rfind('/'), page = key.rfind('/', line - 1);
  return std::strtoull(&key[page + 1], nullptr, 10) * books::kPageSize +
         std::strtoull(&key[line + 1], nullptr, 10);
}

}  // namespace tercet::cluster::keys
