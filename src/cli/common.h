// The options that many commands share.
#pragma once

#include <string>

#include "cli/command.h"
#include "client/cluster.h"

namespace tercet::cli {

void add_json_flag(Command command, bool& json);

// Adds --cluster, and makes `run` the command's action, called with that cluster.
void cluster_action(Command command, std::function<Result<>(const client::Cluster&)> run);

}  // namespace tercet::cli
