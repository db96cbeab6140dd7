// The options of the commands that run a node.
#pragma once

#include "node/core/options.h"
#include "tools/command/command.h"

namespace tercet::cli {

// The flags that hosts, gateways and controllers share. `listen` says who connects to it.
void add_node_options(Command command, node::NodeOptions& options, const std::string& listen);

void add_etcd_option(Command command, node::NodeOptions& options);
void add_record_option(Command command, node::NodeOptions& options);
void add_tenant_options(Command command, std::vector<std::string>& origins,
                        std::vector<std::string>& domains);

}  // namespace tercet::cli
