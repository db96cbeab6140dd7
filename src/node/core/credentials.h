// A cluster's secrets, each readable by its owner only:
//
//   ca.crt, ca.key, operator.token    stay with the operator
//   machines/NAME/                    goes to that machine, for its nodes' --credentials:
//     ca.crt, node.crt, node.key, operator.token
//
// A node has the operator's token because its key, which etcd accepts, is worth as much anyway.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "platform/net/tls.h"

namespace tercet::node {

std::string draw_token();
// What is stored and compared in a token's place.
std::string hash_token(ByteView token);

// The folder of one machine.
struct Credentials {
  std::filesystem::path folder;

  net::TlsFiles tls_files() const;
  Result<std::string> operator_token() const;
};

Credentials machine_credentials(const std::filesystem::path& cluster_folder,
                                const std::string& machine);

// Certifies the machine for its name, `addresses` and loopback. The cluster's authority and token
// are made if they are missing.
Result<Credentials> issue_credentials(const std::filesystem::path& cluster_folder,
                                      const std::string& machine,
                                      std::vector<std::string> addresses);

}  // namespace tercet::node
