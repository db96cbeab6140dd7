// What etcd's members cost. Only nodes can ask them, so controllers ask on the operator's behalf.
#pragma once

#include "node/core/node.h"
#include "platform/http/client.h"

namespace tercet::controller {

class EtcdUsage {
 public:
  // Adds GET /v1/etcd, which gives the NodeCounters of each member that answers.
  explicit EtcdUsage(node::Node& node);

 private:
  void gather(const node::Exchange& exchange);

  const std::vector<std::string> endpoints_;
  http::Client client_;
};

}  // namespace tercet::controller
