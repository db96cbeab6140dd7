#include "tools/launch/layout.h"

#include <algorithm>

#include "cluster/records/records.h"
#include "tools/launch/ports.h"

namespace tercet::launch {

Result<bool> ClusterSettings::amend(const ClusterSettings& asked, const WasGiven& was_given) {
  const auto keep = [&](const std::string& flag, auto ClusterSettings::*setting) -> Result<> {
    if (!was_given(flag) || asked.*setting == this->*setting) return {};
    return fail(
        "{} is fixed when a cluster is made, and for this one it is {}. Leave it out, or make "
        "another cluster with a new --dir, and move guests with `tercet backup` and `restore`",
        flag, this->*setting);
  };
  TERCET_TRY(keep("--slots", &ClusterSettings::slots));
  // 0 asks for any ports, which those that the cluster has are.
  if (asked.port == 0) port = 0;
  TERCET_TRY(keep("--port", &ClusterSettings::port));
  TERCET_TRY(keep("--etcd-members", &ClusterSettings::etcd_members));
  TERCET_TRY(keep("--machines", &ClusterSettings::machines));
  TERCET_TRY(keep("--zones", &ClusterSettings::zones));
  TERCET_TRY(keep("--transfer-mib", &ClusterSettings::transfer_mib));
  TERCET_TRY(keep("--bind", &ClusterSettings::bind));
  TERCET_TRY(keep("--no-tls", &ClusterSettings::no_tls));
  TERCET_TRY(keep("--client-tls", &ClusterSettings::client_tls));
  TERCET_TRY(keep("--insecure", &ClusterSettings::insecure));
  TERCET_TRY(keep("--s3-url", &ClusterSettings::s3_url));
  TERCET_TRY(keep("--call-proxy", &ClusterSettings::call_proxy));
  if (was_given("--machine-code")) machine_code = asked.machine_code;
  TERCET_TRY(keep("--shared-disk", &ClusterSettings::shared_disk));

  // Each of the rest is empty unless it was given.
  bool changed = false;
  const auto take = [&]<class T>(T& setting, const T& given) {
    if (given == T{} || given == setting) return;
    setting = given;
    changed = true;
  };
  take(tenant_calls, asked.tenant_calls);
  take(tenant_domains, asked.tenant_domains);
  std::apply(
      [&](auto&... settings) {
        std::apply([&](const auto&... given) { (take(settings, given), ...); },
                   asked.pacing.fields());
      },
      pacing.fields());
  return changed;
}

std::vector<Place> Layout::all(std::string_view role) const {
  std::vector<Place> those;
  std::ranges::copy_if(places, std::back_inserter(those),
                       [&](const Place& place) { return place.role == role; });
  return those;
}

Result<> Layout::grow_to(const Size& size, const std::filesystem::path& folder) {
  std::vector<Place> added;
  const auto grow = [&](const char* role, uint32_t wanted, uint32_t usual,
                        const std::string& tenant = {}) -> Result<> {
    std::vector<Place> those = all(role);
    std::ranges::copy_if(added, std::back_inserter(those),
                         [&](const Place& place) { return place.role == role; });
    auto number = static_cast<uint32_t>(those.size());
    uint32_t count = std::ranges::count(those, tenant, &Place::tenant);
    if (count == 0 && wanted == 0) wanted = usual;
    if (wanted != 0 && wanted < count) {
      return fail(
          "the cluster has {1} {0}s, and `up` removes none. Leave --{0}s out, or make a smaller "
          "cluster with a new --dir",
          role, count);
    }
    for (; count < wanted; ++count)
      added.push_back({.role = role, .number = ++number, .tenant = tenant});
    return {};
  };
  TERCET_TRY(grow("etcd", settings.etcd_members, 1));
  TERCET_TRY(grow("controller", size.controllers, kDefaultSize.controllers));
  TERCET_TRY(grow("gateway", size.gateways, kDefaultSize.gateways));
  for (const std::string& tenant : size.dedicated_to) {
    TERCET_TRY(cluster::check_name("tenant", tenant));
    TERCET_TRY(grow("gateway", 1, 1, tenant));
  }
  TERCET_TRY(grow("host", size.hosts, kDefaultSize.hosts));
  // The folder of a lost site's lone archiver could pass for the last of three.
  const auto has_folder = [&](const char* id) { return exists(folder / "archive" / id); };
  const bool was_alone = has_folder("a1") && !has_folder("a2") && !has_folder("a3");
  const uint32_t usual_archivers = was_alone ? 1 : *kDefaultSize.archivers;
  const uint32_t archivers = size.archivers.value_or(places.empty() ? usual_archivers : 0);
  if (archivers > 1 && archivers % 3 != 0)
    return fail("a cluster has one archiver, or sets of three");
  if (size.archivers == 0U && !all("archiver").empty())
    return fail("`up` removes no archiver. Leave --archivers out, or use a new --dir");
  TERCET_TRY(grow("archiver", archivers, 0));
  if (added.empty()) return {};

  std::set<uint16_t> ours;
  for (const Place& place : places) ours.insert({place.port, place.admin_port, place.proxy_port});
  for (Place& place : added) {
    if (place.role != "gateway" || settings.port == 0) continue;
    const uint32_t port = settings.port + place.number - 1;
    if (port > UINT16_MAX || !is_free(port)) {
      return fail("port {} cannot be had: choose another with --port, or any with --port 0", port);
    }
    place.port = port;
    ours.insert(port);
  }

  const size_t gateways = std::ranges::count(added, "gateway", &Place::role);
  const auto ports = reserve_ports(2 * added.size() + gateways, ours, folder);
  TERCET_TRY(ports);
  auto next = ports->begin();
  for (Place& place : added) {
    if (place.port == 0) place.port = *next++;
    place.admin_port = *next++;
    if (place.role == "gateway") place.proxy_port = *next++;
    places.push_back(place);
  }
  return {};
}

}  // namespace tercet::launch
