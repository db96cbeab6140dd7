// Which of a cluster's processes do not yet use the files that the operator's folder has for them.
#pragma once

#include <string>
#include <vector>

#include "node/core/credentials.h"
#include "tools/client/cluster.h"

namespace tercet::rotation {

struct Laggard {
  enum class Kind {
    kBehind,
    kDown,          // A node that the leader does not hear, and that does not answer.
    kNeedsRestart,  // A member of etcd that trusts other authorities than it should.
  };

  std::string node;  // For a member of etcd that has never answered, its URL.
  Kind kind = Kind::kBehind;
  std::string reason;
};

std::vector<api::NodeView> nodes_of(const api::ClusterView& status);

// Revoked nodes are left out.
Result<std::vector<Laggard>> find_laggards(const client::Cluster& cluster,
                                           const node::ClusterCredentials& credentials);

}  // namespace tercet::rotation
