// Whether each member of etcd could take part in a write. One that is cut off from its peers, or is
// full, still accepts connections. The loss of one member shows nowhere else, until a second goes.
#pragma once

#include <map>

#include "node/core/node.h"
#include "platform/http/client.h"

namespace tercet::controller {

class EtcdHealth {
 public:
  // Adds GET /v1/etcd/health.
  explicit EtcdHealth(node::Node& node);

  // As of the last question, a few seconds ago.
  void measure(node::Metrics& metrics) const;

 private:
  using Members = std::vector<api::EtcdHealthView>;

  void ask_members(const std::function<void(const Members&)>& done);
  void ask_periodically();

  Loop& loop_;
  const std::vector<std::string> endpoints_;
  std::map<std::string, bool> is_healthy_;  // By endpoint.
  http::Client client_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::controller
