#include "tools/fleet/node_commands.h"

#include <algorithm>
#include <set>

#include "platform/os/address.h"
#include "tools/launch/command_lines.h"

namespace tercet::fleet {
namespace {

// From a node's first port. etcd's second is for its peers.
enum PortOffset : uint8_t {
  kMainPort,
  kAdminPort,
  kProxyPort,
  kRelayPort,
  kBystanderPort = kProxyPort
};

// On ten virtual machines the second copy had a p99 of 14 ms, and 21 ms were missed too often.
constexpr std::string_view kDeadlineBetweenMachines = "25ms";

uint32_t first_port(const InventoryNode& node) {
  const uint32_t earlier = node.number - 1;
  switch (node.identity.role) {
    case Role::kEtcd:
      return 2379;
    case Role::kController:
      return 7000;
    case Role::kArchiver:
      return 7020 + 2 * earlier;
    case Role::kHost:
      return 7100 + 2 * earlier;
    case Role::kGateway:
      return 8443 + 10 * earlier;
  }
  return 0;
}

Address port_at(const std::string& host, const InventoryNode& node, PortOffset offset) {
  return net::HostPort{host, static_cast<uint16_t>(first_port(node) + offset)}.address();
}

std::string url_at(const std::string& host, const InventoryNode& node, PortOffset offset) {
  return "https://" + port_at(host, node, offset);
}

// Up to three, in different zones or on different machines. Every host's command names them, so
// they are chosen again only when one has left the inventory.
std::vector<std::string> choose_proxies(const FleetInventory& inventory,
                                        const std::vector<std::string>& former) {
  constexpr size_t kMostProxies = 3;
  std::vector<std::string> chosen;
  std::set<std::string> places;
  size_t still_there = 0;
  for (const InventoryNode& node : inventory.with_role(Role::kGateway)) {
    const Address proxy = port_at(node.address, node, kProxyPort);
    still_there += std::ranges::count(former, proxy);
    const NodeIdentity& who = node.identity;
    if (chosen.size() < kMostProxies &&
        places.insert(who.zone.empty() ? who.machine : who.zone).second) {
      chosen.push_back(proxy);
    }
  }
  return !former.empty() && still_there == former.size() ? former : chosen;
}

bool spans_machines(const FleetInventory& inventory) {
  return std::ranges::any_of(inventory.nodes, [&](const InventoryNode& node) {
    return node.address != inventory.nodes.front().address &&
           !net::is_loopback(net::HostPort{node.address, 1}.address());
  });
}

// As controller::TimingKeeper will find.
bool has_bystanders(const FleetInventory& inventory) {
  std::set<std::string> machines;
  for (const InventoryNode& node : inventory.with_role(Role::kController)) {
    if (node.option_or("no-bystander", "") != "true") machines.insert(node.identity.machine);
  }
  for (const Role role : {Role::kHost, Role::kGateway, Role::kArchiver}) {
    for (const InventoryNode& node : inventory.with_role(role))
      machines.erase(node.identity.machine);
  }
  return machines.size() > 1;
}

std::vector<std::string> flags_for_etcd(const InventoryNode& node, const FleetContacts& contacts) {
  const std::string peer_url = url_at(node.address, node, kAdminPort);
  std::vector<std::string> flags =
      launch::etcd_flags({.name = node.identity.id,
                          .data_dir = kDataFolder,
                          .listen_client_url = url_at(node.listen, node, kMainPort),
                          .client_url = url_at(node.address, node, kMainPort),
                          .listen_peer_url = url_at(node.listen, node, kAdminPort),
                          .peer_url = peer_url,
                          .peers = contacts.etcd_peers,
                          .tls = node::Credentials{kOwnFolder}.written_files()});
  // Or, on its empty disk, it would begin a second etcd.
  if (std::ranges::count(contacts.etcd_founders, node.identity.id + "=" + peer_url) == 0) {
    flags.emplace_back("--initial-cluster-state=existing");
  }
  return flags;
}

std::vector<std::string> flags_for_node(const InventoryNode& node, const FleetContacts& contacts) {
  std::vector<std::string> flags;
  const auto add = [&](std::string_view name, const auto& value) {
    flags.push_back(fmt::format("--{}={}", name, value));
  };
  add("id", node.identity.id);
  add("credentials", kOwnFolder);
  add("listen", port_at(node.listen, node, kMainPort));
  add("advertise", node.address);
  if (node.identity.role != Role::kHost) {
    for (const std::string& url : contacts.etcd_clients) add("etcd", url);
  }
  if (node.identity.role == Role::kController) {
    if (!contacts.has_archivers) flags.emplace_back("--no-archive");
    add("bystander", port_at(node.listen, node, kBystanderPort));
    if (contacts.needs_longer_deadline && !node.options.contains("deadline"))
      add("deadline", kDeadlineBetweenMachines);
    return flags;
  }
  if (node.identity.role != Role::kGateway) {
    add("data-dir", kDataFolder);
    return flags;
  }
  add("proxy", port_at(node.listen, node, kProxyPort));
  add("relay", port_at(node.listen, node, kRelayPort));
  if (!node.options.contains("tls-cert") && node.option_or("insecure", "") != "true") {
    const net::TlsFiles own = node::Credentials{kOwnFolder}.written_files();
    add("tls-cert", own.certificate.string());
    add("tls-key", own.key.string());
  }
  return flags;
}

}  // namespace

FleetContacts FleetContacts::of(const FleetInventory& inventory, const FleetContacts& former) {
  FleetContacts contacts;
  for (const InventoryNode& node : inventory.with_role(Role::kEtcd)) {
    const std::string peer = node.identity.id + "=" + url_at(node.address, node, kAdminPort);
    contacts.etcd_clients.push_back(url_at(node.address, node, kMainPort));
    contacts.etcd_peers.push_back(peer);
    if (former.etcd_peers.empty() || std::ranges::count(former.etcd_founders, peer) > 0) {
      contacts.etcd_founders.push_back(peer);
    }
  }
  for (const InventoryNode& node : inventory.with_role(Role::kController)) {
    contacts.controllers.push_back(port_at(node.address, node, kMainPort));
  }
  contacts.has_archivers = !inventory.with_role(Role::kArchiver).empty();
  contacts.needs_longer_deadline = former.controllers.empty()
                                       ? spans_machines(inventory) && !has_bystanders(inventory)
                                       : former.needs_longer_deadline;
  contacts.proxies = choose_proxies(inventory, former.proxies);
  return contacts;
}

NodeCommand command_of(const InventoryNode& node, const FleetContacts& contacts) {
  const Role role = node.identity.role;
  NodeCommand command{std::string(name_of(role)),
                      (role == Role::kEtcd ? flags_for_etcd : flags_for_node)(node, contacts)};
  for (const auto& [name, option] : node.options) {
    for (std::string& flag : flags_of(name, option)) command.flags.push_back(std::move(flag));
  }
  if (role != Role::kHost) return command;
  for (const auto& addresses : {contacts.controllers, contacts.proxies}) {
    for (const Address& address : addresses) command.bootstrap_flags.push_back("--join=" + address);
  }
  return command;
}

std::string admin_url_of(const InventoryNode& node) {
  const Address bound = port_at(node.listen, node, kAdminPort);
  return net::is_loopback(bound) ? "http://" + bound : url_at(node.address, node, kAdminPort);
}

}  // namespace tercet::fleet
