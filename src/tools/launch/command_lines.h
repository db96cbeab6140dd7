// How each process of a local cluster is started. The same flags serve on real machines.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "node/core/credentials.h"
#include "tools/launch/layout.h"

namespace tercet::launch {

node::ClusterCredentials local_credentials(const std::filesystem::path& folder);
NodeIdentity identity_of(const ClusterSettings& settings, const Place& place);

std::string admin_url(const ClusterSettings& settings, const Place& place);

std::vector<std::string> command_line(const std::filesystem::path& folder, const Layout& layout,
                                      const Place& place);

}  // namespace tercet::launch
