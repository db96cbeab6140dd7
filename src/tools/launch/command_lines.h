// How each process of a local cluster is started. The same flags serve on real machines.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "node/core/credentials.h"
#include "tools/launch/layout.h"

namespace tercet::launch {

struct EtcdMemberSetup {
  std::string name;
  std::string data_dir;
  std::string listen_client_url;
  std::string client_url;
  std::string listen_peer_url;
  std::string peer_url;
  std::vector<std::string> peers;  // Each member's NAME=URL, its own included.
  std::optional<net::TlsFiles> tls;
};

std::vector<std::string> etcd_flags(const EtcdMemberSetup& member);

node::ClusterCredentials local_credentials(const std::filesystem::path& folder);
NodeIdentity identity_of(const ClusterSettings& settings, const Place& place);

std::string admin_url(const ClusterSettings& settings, const Place& place);

std::vector<std::string> command_line(const std::filesystem::path& folder, const Layout& layout,
                                      const Place& place);

}  // namespace tercet::launch
