#include "node/core/credentials.h"

#include <absl/strings/str_split.h>

#include "platform/net/address.h"
#include "tools/cli/commands.h"
#include "tools/cli/common.h"
#include "tools/launch/local_cluster.h"

namespace tercet::cli {
namespace {

struct CredentialsArguments {
  std::string folder;
  std::vector<std::string> machines;
  std::vector<std::string> controllers;
  bool json = false;
};

Result<> issue(const CredentialsArguments& options) {
  for (const std::string& url : options.controllers) TERCET_TRY(net::parse_origin(url));
  Result<node::Credentials> credentials;
  for (const std::string& machine : options.machines) {
    const std::vector<std::string> names = absl::StrSplit(machine, ',');
    credentials =
        node::issue_credentials(options.folder, names.front(), {names.begin() + 1, names.end()});
    TERCET_TRY(credentials);
  }
  std::string summary = fmt::format(
      "Copy each folder in {}/machines to its machine, and give it to the nodes as --credentials.",
      options.folder);
  if (!options.controllers.empty()) {
    const auto file = std::filesystem::path(options.folder) / "cluster.json";
    const auto described = launch::describe_cluster(*credentials, options.controllers);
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
  command.option("--dir", &options.folder, "Where they go. Use it again to add machines")
      .value_name("DIR")
      .required();
  command.option("--machine", &options.machines, "A machine, with any other names and addresses")
      .value_name("NAME[,ADDRESS...]")
      .required();
  command
      .option("--controller", &options.controllers,
              "Each controller's admin URL, such as https://NAME:7001, for cluster.json")
      .value_name("URL");
  add_json_flag(command, options.json);
  command.action([&] { return issue(options); });
}

}  // namespace tercet::cli
