#include "host/core/snapshot_supplier.h"

#include "common/base/probe.h"

namespace tercet::host {

bool SnapshotSupplier::begin(const protocol::SnapshotRequest& request) {
  guest_ = request.guest;
  gives_cold_pages_ = request.at_least == protocol::kColdPages;
  if (gives_cold_pages_ || request.at_least == protocol::kSinglePages) {
    return sources_.inventory.snapshots_of(guest_) != nullptr;
  }
  wanted_ = request;
  return supply_snapshot();
}

bool SnapshotSupplier::on_message(const SharedBytes& message) {
  if (gives_cold_pages_) return give_cold_pages(message);
  if (!upload_) return !wanted_ && give_pages(message);
  upload_->on_acknowledgement(message);
  keep_cold_pages();
  return true;
}

// The receiver asks for them once it has the rest, and has loaded the guest's module.
void SnapshotSupplier::keep_cold_pages() {
  constexpr Duration kKeptForReceiver = 8s;
  if (SnapshotStore* snapshots = sources_.inventory.snapshots_of(guest_))
    snapshots->cold().keep_until(uploaded_cold_, sources_.loop.now() + kKeptForReceiver);
}

bool SnapshotSupplier::is_a_seat() const {
  return link_.peer_may_be([&](const NodeIdentity& peer) {
    return peer.role == Role::kHost && sources_.inventory.has_seat(guest_, HostId{peer.id});
  });
}

// By the guest's gateway.
bool SnapshotSupplier::is_named() const {
  const HostedReplica* hosted = sources_.replica_of(guest_);
  return hosted && link_.peer_may_be([&](const NodeIdentity& peer) {
    return (peer.role == Role::kHost || peer.role == Role::kArchiver) &&
           hosted->may_supply(HostId{peer.id});
  });
}

bool SnapshotSupplier::give_cold_pages(const SharedBytes& request) {
  SnapshotStore* snapshots = sources_.inventory.snapshots_of(guest_);
  if (!snapshots || !(is_named() || is_a_seat())) return false;
  if (!cold_giver_) {
    const auto share = std::make_shared<TransferBudget::Share>(sources_.transfers);
    cold_giver_.emplace(sources_.loop, link_, snapshots->cold().file,
                        std::bind_front(&TransferBudget::Share::spend, share));
  }
  const bool may_hold = is_named() && !snapshots->cold().is_out_of_room();
  return cold_giver_->on_request(request, may_hold);
}

// Only to a seat, which has the guest's state anyway.
bool SnapshotSupplier::give_pages(const SharedBytes& request) {
  if (!is_a_seat()) return false;
  if (!giver_) giver_.emplace(sources_.loop, link_, sources_.transfers);
  return giver_->on_request(request, sources_.inventory.snapshots_of(guest_));
}

// A host may hear its gateway's order a moment before its supplier does. So it is left waiting.
bool SnapshotSupplier::supply_snapshot() {
  const auto [guest, at_least] = *wanted_;
  HostedReplica* hosted = sources_.replica_of(guest);
  if (!hosted || !hosted->snapshots().reader() || hosted->snapshots().is_damaged() ||
      hosted->snapshots().checkpoint().index < at_least) {
    return false;
  }
  if (!is_named()) return true;
  wanted_.reset();
  uploaded_cold_ = hosted->snapshots().reader()->cold();
  keep_cold_pages();
  upload_.emplace(sources_.loop, link_, sources_.transfers, *hosted->snapshots().reader(),
                  sources_.bytes_supplied, [this, id = guest](const Error&) {
                    TERCET_PROBE("host: its snapshot was unreadable when asked for");
                    sources_.on_unreadable(id);
                    std::exchange(close_link_, nullptr)();
                  });
  return true;
}

}  // namespace tercet::host
