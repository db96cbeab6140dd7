// Whether each member of etcd could take part in a write. One that is cut off from its peers, or is
// full, still accepts connections.
#pragma once

#include "node/core/node.h"
#include "platform/http/client.h"

namespace tercet::controller {

class EtcdHealth {
 public:
  // Adds GET /v1/etcd/health.
  explicit EtcdHealth(node::Node& node);

 private:
  void ask_members(const node::Exchange& exchange);

  const std::vector<std::string> endpoints_;
  http::Client client_;
};

}  // namespace tercet::controller
