#include "tools/fleet/draining.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "common/base/clock.h"

namespace tercet::fleet {
namespace {

// No drain moves a replica that etcd does not list.
Result<> check_kept_replicas(const api::ClusterView& status, const api::HostView& host) {
  for (const api::KeptReplicaView& kept : host.kept) {
    const auto guest = std::ranges::find(status.guests, kept.id, &api::GuestView::id);
    if (guest != status.guests.end() && (guest->state == "serving" || guest->state == "halted"))
      continue;
    return fail(
        "{} keeps what may be the last copy of guest {} {}. Keep its disk, and see `tercet status`",
        host.id, kept.id, kept.name);
  }
  return {};
}

std::string advise_on_quarantine(const api::ClusterView& status) {
  const auto guest = std::ranges::find(status.guests, "quarantined", &api::GuestView::state);
  if (guest == status.guests.end()) return {};
  return fmt::format(". No replica of a quarantined guest moves before `tercet rebuild {}`",
                     guest->name);
}

}  // namespace

Result<> set_draining(const client::Cluster& cluster, const std::vector<std::string>& hosts,
                      bool draining) {
  for (const std::string& host : hosts) {
    TERCET_TRY(cluster.call(draining ? api::verbs::kDrain : api::verbs::kUndrain, host));
  }
  return {};
}

Result<> await_drained(const client::Cluster& cluster, const std::vector<std::string>& hosts,
                       Duration patience) {
  const RealTime deadline = real_now() + patience;
  for (bool is_committed = false;; std::this_thread::sleep_for(100ms)) {
    const Result<api::ClusterView> status = cluster.status();
    TERCET_TRY(status);
    const api::HostView* drained = nullptr;
    std::vector<std::string> occupied;
    uint32_t replicas = 0;
    for (const std::string& id : hosts) {
      // An etcd that is lost or old lists no replicas on a host whose disk has the only copies.
      const auto found = std::ranges::find(status->hosts, id, &api::HostView::id);
      if (found == status->hosts.end() || found->state == "up") {
        return fail(
            "{} is no longer draining, and may still have replicas: the drain was undone, the host "
            "was forgotten, or etcd has lost its records. Keep its disk, and see `tercet status`",
            id);
      }
      const api::HostView& host = *found;
      if (host.state == "drained") drained = &host;
      if (host.replicas > 0) occupied.push_back(host.id);
      if (host.replicas == 0) TERCET_TRY(check_kept_replicas(*status, host));
      replicas += host.replicas;
    }
    if (replicas == 0) {
      // The status is ahead of etcd, and so of the gateways. An order is answered only when all
      // that was decided before it is committed. After that the status must still say the same.
      if (!drained || std::exchange(is_committed, true)) return {};
      TERCET_TRY(cluster.call(
          drained->drained_by_roll ? api::verbs::kDrainForRoll : api::verbs::kDrain, drained->id));
      continue;
    }
    is_committed = false;
    if (real_now() < deadline) continue;
    const bool is_one = occupied.size() == 1;
    return fail(
        "{} still {} {} replicas, and {} on draining. If no other host can take them, add hosts, "
        "or give up with `tercet drain --undo`{}",
        is_one ? occupied.front() : fmt::format("{} hosts", occupied.size()),
        is_one ? "has" : "have", replicas, is_one ? "goes" : "go", advise_on_quarantine(*status));
  }
}

}  // namespace tercet::fleet
