#include "node/core/credentials.h"

#include <absl/strings/str_split.h>

#include "cluster/records/records.h"
#include "common/base/files.h"
#include "platform/os/address.h"
#include "tools/cli/commands.h"
#include "tools/command/common.h"
#include "tools/launch/folder_lock.h"
#include "tools/launch/local_cluster.h"

namespace tercet::cli {
namespace {

struct CredentialsArguments {
  std::string folder;
  std::vector<std::string> nodes;
  HostOffer most{.slots = cluster::HostRecord{}.slots};
  std::string zone;
  std::vector<std::string> controllers;
  bool json = false;
};

Result<> issue_one(const node::ClusterCredentials& credentials, const std::string& description,
                   const HostOffer& most, const std::string& zone) {
  const std::pair<std::string, std::string> head =
      absl::StrSplit(description, absl::MaxSplits('@', 1));
  const std::pair<std::string, std::string> who =
      absl::StrSplit(head.first, absl::MaxSplits(':', 1));
  const std::vector<std::string> addresses = absl::StrSplit(head.second, ',');
  const std::optional<Role> role = role_named(who.first);
  if (!role || head.second.empty()) {
    return fail(
        "'{}' is not ROLE:ID@MACHINE, where ROLE is host, gateway, controller, archiver or etcd",
        description);
  }
  TERCET_TRY(cluster::check_name("machine", addresses.front()));
  return credentials.issue(
      {*role, who.second, addresses.front(), *role == Role::kHost ? most : HostOffer{}, zone},
      addresses);
}

Result<> issue(const CredentialsArguments& options) {
  for (const std::string& url : options.controllers) TERCET_TRY(net::parse_origin(url));
  if (!options.zone.empty()) TERCET_TRY(cluster::check_name("zone", options.zone));
  TERCET_TRY(make_private_folder(options.folder));
  // Or a rotation, or a second run, could change the authority amid a certificate.
  const launch::FolderLock lock = launch::lock_folder(options.folder);
  const node::ClusterCredentials credentials{options.folder};
  for (const std::string& node : options.nodes)
    TERCET_TRY(issue_one(credentials, node, options.most, options.zone));
  std::string summary = fmt::format(
      "Copy each folder in {}/nodes to its node's machine alone, and give it as --credentials.",
      options.folder);
  if (!options.controllers.empty()) {
    const auto file = std::filesystem::path(options.folder) / "cluster.json";
    const auto described = launch::describe_cluster(credentials, options.controllers);
    TERCET_TRY(described);
    TERCET_TRY(described->write(file));
    summary += fmt::format(" Give commands --cluster {}.", file.string());
  }
  report_done(options.json, summary);
  return {};
}

}  // namespace

void add_credentials(Command root) {
  Command command = root.subcommand(
      "credentials", "Make the keys, token and cluster.json for a cluster on real machines");
  auto& options = command.keep<CredentialsArguments>();
  command.option("--dir", &options.folder, "Where they go. Use it again to add nodes")
      .value_name("DIR")
      .required();
  command
      .option("--node", &options.nodes,
              "A host, gateway, controller, archiver or etcd member, with its machine's names")
      .value_name("ROLE:ID@MACHINE[,ADDRESS...]")
      .required();
  command.option("--zone", &options.zone, "The zone that these nodes stand in");
  command
      .option("--slots", &options.most.slots, "The most slots that each of these hosts may offer")
      .between(1, 1000);
  command.option("--memory-mib", &options.most.memory_mib, "Likewise, their budget; 0 for any");
  command.option("--mips", &options.most.mips, "Likewise, their budget; 0 for any");
  command.option("--threads", &options.most.cores, "Likewise, their cores; 0 for any");
  command
      .option("--controller", &options.controllers,
              "Each controller's admin URL, such as https://NAME:7001, for cluster.json")
      .value_name("URL");
  add_json_flag(command, options.json);
  command.action([&] { return issue(options); });
}

}  // namespace tercet::cli
