// A machine's folder has one folder for each of its nodes. That holds the node's credentials, and
// in command.json how it is started.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/base/fields.h"
#include "common/base/result.h"

namespace tercet::fleet {

constexpr const char* kCommandFile = "command.json";
// These stand in a command for the two paths that only the machine knows.
constexpr const char* kOwnFolder = "{folder}";
constexpr const char* kDataFolder = "{data}";

struct NodeCommand {
  std::string role;
  std::vector<std::string> flags;
  // Further flags, which only help it to find the cluster. A node that runs can ignore a change.
  std::vector<std::string> bootstrap_flags;

  static Result<NodeCommand> read(const std::filesystem::path& node_folder);

  // The whole command line. `tercet` is the program for every role but etcd.
  std::vector<std::string> words(const std::filesystem::path& tercet,
                                 const std::filesystem::path& node_folder,
                                 const std::filesystem::path& data_folder) const;

  TERCET_FIELDS(role, flags, bootstrap_flags)
};

// The ids of the nodes in a machine's folder, in order.
Result<std::vector<std::string>> list_nodes(const std::filesystem::path& machine_folder);

}  // namespace tercet::fleet
