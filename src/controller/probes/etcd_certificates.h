// Which certificate each member of etcd shows, and which authorities it trusts: for `tercet
// rotate`, and for the alert before one expires.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/api/credentials.h"
#include "node/core/node.h"
#include "platform/net/server_probe.h"

namespace tercet::controller {

class EtcdCertificates {
 public:
  explicit EtcdCertificates(node::Node& node);

  void measure(node::Metrics& metrics) const;

 private:
  struct Probed {
    net::HostPort server;
    api::EtcdCredentialsView view;
    std::optional<WallTime> expiry;  // As last seen.
    std::unique_ptr<net::ServerProbe> probe;
  };

  void answer(const node::Exchange& exchange);
  void probe_all();
  void take(Probed& member, const Result<net::ServerFacts>& facts);

  node::Node& node_;
  std::vector<Probed> members_;
  size_t unanswered_ = 0;
  std::vector<node::Exchange> callers_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::controller
