#include "host/core/snapshot_supplier.h"

#include "common/base/probe.h"

namespace tercet::host {

bool SnapshotSupplier::begin(const protocol::SnapshotRequest& request) {
  if (request.at_least == protocol::kSinglePages) {
    pages_of_ = request.guest;
    return sources_.inventory.snapshots_of(pages_of_) != nullptr;
  }
  wanted_ = request;
  return supply_snapshot();
}

bool SnapshotSupplier::on_message(const SharedBytes& message) {
  if (!upload_) return !wanted_ && give_pages(message);
  upload_->on_acknowledgement(message);
  return true;
}

// Only to a seat, which has the guest's state anyway.
bool SnapshotSupplier::give_pages(const SharedBytes& request) {
  const auto is_a_seat = [&](const NodeIdentity& peer) {
    return peer.role == Role::kHost && sources_.inventory.has_seat(pages_of_, HostId{peer.id});
  };
  if (!link_.peer_may_be(is_a_seat)) return false;
  if (!giver_) giver_.emplace(sources_.loop, link_, sources_.transfers);
  return giver_->on_request(request, sources_.inventory.snapshots_of(pages_of_));
}

// A host may hear its gateway's order a moment before its supplier does. So it is left waiting.
bool SnapshotSupplier::supply_snapshot() {
  const auto [guest, at_least] = *wanted_;
  HostedReplica* hosted = sources_.replica_of(guest);
  if (!hosted || !hosted->snapshots().reader() || hosted->snapshots().is_damaged() ||
      hosted->snapshots().checkpoint().index < at_least) {
    return false;
  }
  const auto is_named = [&](const NodeIdentity& peer) {
    return (peer.role == Role::kHost || peer.role == Role::kArchiver) &&
           hosted->may_supply(HostId{peer.id});
  };
  if (!link_.peer_may_be(is_named)) return true;
  wanted_.reset();
  upload_.emplace(sources_.loop, link_, sources_.transfers, *hosted->snapshots().reader(),
                  sources_.bytes_supplied, [this, id = guest](const Error&) {
                    TERCET_PROBE("host: its snapshot was unreadable when asked for");
                    sources_.on_unreadable(id);
                    std::exchange(close_link_, nullptr)();
                  });
  return true;
}

}  // namespace tercet::host
