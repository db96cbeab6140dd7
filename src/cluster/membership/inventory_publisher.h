// Writes a host's InventoryReport to etcd: it takes away the tombstones that are settled, so that
// they do not pile up, and shows the controllers which replicas are kept.
#pragma once

#include <memory>

#include "cluster/membership/mirror.h"
#include "common/model/replica_config.h"

namespace tercet::cluster {

class InventoryPublisher {
 public:
  // `mirror` follows the host's own prefix.
  InventoryPublisher(const Context& context, HostId host, Mirror& mirror);

  void publish(InventoryReport report);
  // Writes whatever the mirror does not show yet. Call it when the mirror has changed.
  void reconcile();

 private:
  Store::Transaction differences() const;

  const Context& context_;
  const HostId host_;
  Mirror& mirror_;
  std::optional<InventoryReport> report_;
  bool writing_ = false;
  std::unique_ptr<Timer> retry_;
  Lifetime lifetime_;
};

}  // namespace tercet::cluster
