#include "tools/launch/layout.h"

#include <algorithm>

#include "cluster/membership/records.h"
#include "tools/launch/ports.h"

namespace tercet::launch {

std::vector<Place> Layout::all(std::string_view role) const {
  std::vector<Place> those;
  std::ranges::copy_if(places, std::back_inserter(those),
                       [&](const Place& place) { return place.role == role; });
  return those;
}

Result<> Layout::grow_to(const Size& size, const std::filesystem::path& folder) {
  std::vector<Place> added;
  const auto grow = [&](const char* role, uint32_t wanted, uint32_t usual,
                        const std::string& tenant = {}) {
    std::vector<Place> those = all(role);
    std::ranges::copy_if(added, std::back_inserter(those),
                         [&](const Place& place) { return place.role == role; });
    auto number = static_cast<uint32_t>(those.size());
    uint32_t count = std::ranges::count(those, tenant, &Place::tenant);
    if (count == 0 && wanted == 0) wanted = usual;
    for (; count < wanted; ++count)
      added.push_back({.role = role, .number = ++number, .tenant = tenant});
  };
  grow("etcd", settings.etcd_members, 1);
  grow("controller", size.controllers, kDefaultSize.controllers);
  grow("gateway", size.gateways, kDefaultSize.gateways);
  for (const std::string& tenant : size.dedicated_to) {
    TERCET_TRY(cluster::check_name("tenant", tenant));
    grow("gateway", 1, 1, tenant);
  }
  grow("host", size.hosts, kDefaultSize.hosts);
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
