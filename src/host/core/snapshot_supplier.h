// Serves one link on which a peer has asked for a guest's snapshot, or for single pages of it, and
// decides whether that peer may have them.
#pragma once

#include <optional>

#include "host/cold/tree_exchange.h"
#include "host/core/hosted_replica.h"
#include "host/core/inventory.h"
#include "host/snapshots/page_exchange.h"
#include "host/snapshots/transfer.h"

namespace tercet::host {

class SnapshotSupplier {
 public:
  struct Sources {
    Loop& loop;
    TransferBudget& transfers;
    const Inventory& inventory;
    uint64_t& bytes_supplied;
    std::function<HostedReplica*(GuestId)> replica_of;
    std::function<void(GuestId)> on_unreadable;
  };

  // `close_link` may destroy this object.
  SnapshotSupplier(const Sources& sources, Link& link, Task close_link)
      : sources_(sources), link_(link), close_link_(std::move(close_link)) {}

  // If any of these three returns false, the link must be closed.
  bool begin(const protocol::SnapshotRequest& request);
  bool on_message(const SharedBytes& message);
  // A gateway may have named the peer by now.
  bool retry() { return !wanted_ || supply_snapshot(); }

 private:
  bool give_pages(const SharedBytes& request);
  bool give_cold_pages(const SharedBytes& request);
  bool supply_snapshot();
  bool is_a_seat() const;
  bool is_named() const;
  void keep_cold_pages();

  const Sources& sources_;
  Link& link_;
  Task close_link_;
  std::optional<protocol::SnapshotRequest> wanted_;  // Until a gateway has named the peer.
  std::optional<Upload> upload_;
  std::optional<PageGiver> giver_;
  bool gives_cold_pages_ = false;
  std::optional<TreeGiver> cold_giver_;
  cold::SharedVersion uploaded_cold_;
  GuestId guest_;
};

}  // namespace tercet::host
