#include "launch/layout.h"

#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <set>

namespace tercet::launch {
namespace {

// Below the kernel's ephemeral range, or an outgoing connection could take a stopped node's port.
constexpr uint16_t kLowestPort = 10'000;
constexpr uint16_t kHighestPort = 32'000;

bool is_free(uint16_t port) {
  const int socket = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int on = 1;
  ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  const sockaddr_in any{.sin_family = AF_INET, .sin_port = htons(port)};
  const bool bound = ::bind(socket, reinterpret_cast<const sockaddr*>(&any), sizeof any) == 0;
  ::close(socket);
  return bound;
}

// The first of `count` free ports in a row. Taking whole runs keeps one cluster out of the gaps
// that another's stopped nodes leave.
Result<uint16_t> find_free_run(size_t count, const std::set<uint16_t>& ours) {
  constexpr size_t kSpan = kHighestPort - kLowestPort;
  const size_t offset = std::random_device()() % kSpan;
  size_t run = 0;
  for (size_t step = 0; step < 2 * kSpan; ++step) {
    const auto port = static_cast<uint16_t>(kLowestPort + (offset + step) % kSpan);
    if (port == kLowestPort) run = 0;
    run = !ours.contains(port) && is_free(port) ? run + 1 : 0;
    if (run == count) return port + 1 - count;
  }
  return fail("there are not {} free ports in a row: ask for fewer nodes", count);
}

}  // namespace

std::vector<Place> Layout::all(std::string_view role) const {
  std::vector<Place> those;
  std::ranges::copy_if(places, std::back_inserter(those),
                       [&](const Place& place) { return place.role == role; });
  return those;
}

Result<> Layout::grow_to(Size size) {
  std::vector<Place> added;
  const auto grow = [&](const char* role, uint32_t wanted, uint32_t usual) {
    auto count = static_cast<uint32_t>(all(role).size());
    if (count == 0 && wanted == 0) wanted = usual;
    while (count < wanted) added.push_back({role, ++count});
  };
  grow("etcd", settings.etcd_members, 1);
  grow("controller", size.controllers, kDefaultSize.controllers);
  grow("gateway", size.gateways, kDefaultSize.gateways);
  grow("host", size.hosts, kDefaultSize.hosts);
  if (added.empty()) return {};

  std::set<uint16_t> ours;
  for (const Place& place : places) ours.insert({place.port, place.admin_port});
  for (Place& place : added) {
    if (place.role != "gateway" || settings.port == 0) continue;
    const uint32_t port = settings.port + place.number - 1;
    if (port > UINT16_MAX || !is_free(port)) {
      return fail("port {} cannot be had: choose another with --port, or any with --port 0", port);
    }
    place.port = port;
    ours.insert(port);
  }

  Result<uint16_t> next = find_free_run(2 * added.size(), ours);
  TERCET_TRY(next);
  for (Place& place : added) {
    if (place.port == 0) place.port = (*next)++;
    place.admin_port = (*next)++;
    places.push_back(place);
  }
  return {};
}

}  // namespace tercet::launch
