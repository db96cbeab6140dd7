// Who a node is. The operator writes it into the node's certificate, so the node cannot choose it.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace tercet {

enum class Role : uint8_t { kHost, kGateway, kController, kEtcd, kArchiver };

constexpr std::array<std::string_view, 5> kRoleNames = {"host", "gateway", "controller", "etcd",
                                                        "archiver"};

constexpr std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

constexpr std::optional<Role> role_named(std::string_view name) {
  for (size_t at = 0; at < kRoleNames.size(); ++at) {
    if (kRoleNames[at] == name) return static_cast<Role>(at);
  }
  return std::nullopt;
}

// Room for guests. Zero for no limit.
struct HostOffer {
  uint32_t slots = 0;
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  uint32_t cores = 0;

  bool operator==(const HostOffer&) const = default;
};

struct NodeIdentity {
  Role role = Role::kHost;
  std::string id;
  std::string machine;
  HostOffer most;    // That a host may claim.
  std::string zone;  // Empty if it has none.

  bool operator==(const NodeIdentity&) const = default;
};

// Whether a node is one that was meant.
using PeerCheck = std::function<bool(const NodeIdentity&)>;

inline PeerCheck any_node(Role role) {
  return [role](const NodeIdentity& peer) { return peer.role == role; };
}

inline PeerCheck the_node(Role role, std::string id) {
  return [role, id = std::move(id)](const NodeIdentity& peer) {
    return peer.role == role && peer.id == id;
  };
}

}  // namespace tercet
