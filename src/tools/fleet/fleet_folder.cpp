#include "tools/fleet/fleet_folder.h"

#include <openssl/x509v3.h>

#include <algorithm>

#include "common/base/files.h"
#include "common/base/json.h"
#include "platform/tls/certificate.h"
#include "tools/fleet/inventory_checks.h"
#include "tools/fleet/node_commands.h"
#include "tools/launch/folder_lock.h"
#include "tools/launch/local_cluster.h"

namespace tercet::fleet {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTargetFile = "tercet.target";

// Returns whether the file had to be written.
Result<bool> update_file(const fs::path& file, const Bytes& contents) {
  if (read_file(file) == contents) return false;
  return write_private_file(file, contents).map([] { return true; });
}

bool is_certified(const node::Credentials& credentials, const InventoryNode& node) {
  const auto certificates = net::read_certificates(credentials.tls_files().certificate);
  // The authority's certificate is the last file that a node is given.
  if (!certificates || credentials.identity() != node.identity ||
      !fs::exists(credentials.tls_files().authority)) {
    return false;
  }
  X509* certificate = certificates->front().get();
  return X509_check_ip_asc(certificate, node.address.c_str(), 0) == 1 ||
         X509_check_host(certificate, node.address.c_str(), 0, 0, nullptr) == 1;
}

std::string systemd_target(const std::string& machine, const std::vector<std::string>& ids) {
  std::string unit = fmt::format("[Unit]\nDescription=Tercet's nodes on {}\n", machine);
  for (const std::string& id : ids) unit += fmt::format("Wants=tercet-node@{}.service\n", id);
  return unit + "\n[Install]\nWantedBy=multi-user.target\n";
}

Result<> write_node(const InventoryNode& node, const FleetContacts& contacts,
                    const node::ClusterCredentials& credentials, const fs::path& into,
                    MachineChange& change) {
  const std::string& id = node.identity.id;
  if (!is_certified(credentials.of(id), node)) {
    TERCET_TRY(credentials.issue(node.identity, {node.address}));
  }
  const bool is_new = !fs::exists(into / kCommandFile);
  const NodeCommand command = command_of(node, contacts);
  // A node reads who it is, and so its zone, only as it starts.
  const bool must_restart =
      NodeCommand::read(into).value_or(NodeCommand{}).flags != command.flags ||
      node::Credentials{into}.identity() != node.identity;
  TERCET_TRY(make_private_folder(into));
  bool is_renewed = false;
  for (const fs::path& file : fs::directory_iterator(credentials.of(id).folder)) {
    const Result<bool> written =
        read_file(file).and_then(std::bind_front(update_file, into / file.filename()));
    TERCET_TRY(written);
    is_renewed |= *written;
  }
  const Result<bool> has_new_command =
      update_file(into / kCommandFile, json::print_indented(command) + '\n');
  TERCET_TRY(has_new_command);
  if (is_new) {
    change.added.push_back(id);
  } else if (must_restart) {
    change.changed.push_back(id);
  } else if (is_renewed || *has_new_command) {
    change.renewed.push_back(id);
  }
  return {};
}

// Files that the operator has put beside the nodes' folders stay.
Result<MachineChange> write_machine(const std::string& machine,
                                    const std::vector<InventoryNode>& nodes,
                                    const FleetContacts& contacts, const fs::path& fleet) {
  const fs::path folder = fleet / "machines" / machine;
  MachineChange change{.machine = machine};
  std::vector<std::string> ids;
  TERCET_TRY(make_private_folder(folder));
  for (const InventoryNode& node : nodes) {
    ids.push_back(node.identity.id);
    TERCET_TRY(write_node(node, contacts, {fleet}, folder / ids.back(), change));
  }
  const Result<std::vector<std::string>> present = list_nodes(folder);
  TERCET_TRY(present);
  std::error_code error;
  for (const std::string& id : *present) {
    if (std::ranges::count(ids, id) > 0) continue;
    fs::remove_all(folder / id, error);
    if (error) return fail("cannot remove {}: {}", (folder / id).string(), error.message());
    change.removed.push_back(id);
  }
  if (ids.empty()) {
    fs::remove(folder / kTargetFile, error);
    fs::remove(folder, error);
  } else {
    TERCET_TRY(update_file(folder / kTargetFile, systemd_target(machine, ids)));
  }
  return change;
}

Result<FleetContacts> read_contacts(const fs::path& file) {
  if (!fs::exists(file)) return FleetContacts{};
  Result<FleetContacts> contacts = read_file(file).and_then(json::parse<FleetContacts>);
  if (!contacts) return fail("{}: {}", file.string(), contacts.error().message);
  return contacts;
}

// etcd keeps its own list of members, which no file can change.
void warn_of_etcd_members(const FleetContacts& former, const FleetContacts& now,
                          std::vector<std::string>& warnings) {
  if (former.etcd_peers.empty()) return;
  for (const std::string& peer : former.etcd_peers) {
    if (std::ranges::count(now.etcd_peers, peer) > 0) continue;
    warnings.push_back(fmt::format("etcd counts {} until `etcdctl member remove`.", peer));
  }
  for (const std::string& peer : now.etcd_peers) {
    if (std::ranges::count(former.etcd_peers, peer) > 0) continue;
    warnings.push_back(fmt::format("{} cannot join etcd until `etcdctl member add`.", peer));
  }
}

Result<> write_cluster_file(const FleetInventory& inventory, const fs::path& folder) {
  std::vector<std::string> urls;
  for (const InventoryNode& node : inventory.with_role(Role::kController)) {
    urls.push_back(admin_url_of(node));
  }
  const Result<client::ClusterFile> cluster =
      launch::describe_cluster({fs::canonical(folder)}, urls);
  TERCET_TRY(cluster);
  const auto former = read_file(folder / "cluster.json").and_then(json::parse<client::ClusterFile>);
  if (former && former->fields() == cluster->fields()) return {};
  return cluster->write(folder / "cluster.json");
}

}  // namespace

Result<FleetChanges> write_fleet(const FleetInventory& inventory, const fs::path& folder) {
  TERCET_TRY(make_private_folder(folder));
  const launch::FolderLock lock = launch::lock_folder(folder);
  const Result<FleetContacts> former = read_contacts(folder / "fleet.json");
  TERCET_TRY(former);
  const node::ClusterCredentials credentials{folder};
  if (!former->etcd_peers.empty()) {
    // Otherwise new ones would be made, which the running nodes do not know.
    TERCET_TRY(launch::describe_cluster(credentials, {}));
  }
  const FleetContacts contacts = FleetContacts::of(inventory, *former);
  FleetChanges changes{.warnings = find_weaknesses(inventory)};
  warn_of_etcd_members(*former, contacts, changes.warnings);

  std::map<std::string, std::vector<InventoryNode>> machines;
  TERCET_TRY(make_private_folder(folder / "machines"));
  for (const auto& entry : fs::directory_iterator(folder / "machines")) {
    if (entry.is_directory()) machines[entry.path().filename()];
  }
  for (const InventoryNode& node : inventory.nodes) {
    if (credentials.of(node.identity.id).is_revoked()) {
      changes.warnings.push_back(node.identity.id + " is revoked, and so left out.");
    } else {
      machines[node.identity.machine].push_back(node);
    }
  }
  for (const auto& [machine, nodes] : machines) {
    Result<MachineChange> change = write_machine(machine, nodes, contacts, folder);
    TERCET_TRY(change);
    if (!change->added.empty() || !change->changed.empty() || !change->renewed.empty() ||
        !change->removed.empty()) {
      changes.machines.push_back(std::move(*change));
    } else if (!nodes.empty()) {
      ++changes.unchanged_machines;
    }
  }
  TERCET_TRY(write_cluster_file(inventory, folder));
  TERCET_TRY(update_file(folder / "fleet.json", json::print_indented(contacts) + '\n'));
  return changes;
}

}  // namespace tercet::fleet
