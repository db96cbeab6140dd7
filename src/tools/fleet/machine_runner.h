// Runs the nodes in a machine's folder, where systemd does not.
#pragma once

#include <filesystem>
#include <string>

#include "common/base/result.h"

namespace tercet::fleet {

struct MachinePaths {
  std::filesystem::path folder;  // From `tercet fleet`.
  std::filesystem::path data;    // Has ID/ for each node's data, and run/ID.json for its process.
  std::filesystem::path logs;
};

// Starts every node, and again a second after it has ended. SIGHUP makes the processes agree with
// the folder again. SIGTERM or SIGINT stops them all, and then this returns. Nodes outlive a runner
// that is killed, and the next one adopts them.
Result<> run_machine(const MachinePaths& paths);

// Replaces this process with one node, for systemd. It returns only if that fails.
Error exec_node(const std::filesystem::path& node_folder, const std::filesystem::path& data_folder);

}  // namespace tercet::fleet
