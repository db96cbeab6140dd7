// The settings that hosts, gateways and controllers share.
#pragma once

#include <string>
#include <vector>

#include "common/base/ids.h"

namespace tercet::node {

struct NodeOptions {
  std::string id;
  std::string machine;  // Empty for what its certificate says, or else this machine's name.
  Address listen;
  Address admin;          // Empty for the port after `listen`'s.
  std::string advertise;  // The name by which others reach it. Empty for the one listened on.
  std::vector<std::string> etcd;  // Not for a host,
  std::vector<Address> join;      // which reaches it through these.
  std::string credentials;        // The node's folder: see credentials.h.
  bool no_tls = false;            // Takes only the tokens from the credentials.
  bool insecure = false;          // May listen beyond loopback in the clear, or with no token.
  bool allow_inject = false;
  std::string record_dir;  // Empty to refuse to record.
};

}  // namespace tercet::node
