#include "controller/core/standby_keeper.h"

#include "common/base/probe.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

// A review looks at every host, on the thread that must notice failures. At this pace each of
// 2,000 guests has one well within its lease.
constexpr size_t kReviewsPerTick = 8;
constexpr size_t kLooksPerTick = 128;

}  // namespace

void StandbyKeeper::tick() {
  const Observation seen = state_.observe(health_);
  auto next = seen.guests.upper_bound(last_);
  for (size_t looks = 0, reviews = 0; looks < kLooksPerTick && reviews < kReviewsPerTick; ++looks) {
    if (next == seen.guests.end()) {
      last_ = {};
      return forget_stopped_guests();
    }
    const Guest& guest = next++->second;
    last_ = guest.id();
    if (!is_due(seen, guest)) continue;
    review(seen, guest);
    ++reviews;
  }
}

// Its own seats, and a learner, need the processors and etcd more urgently than a standby does.
bool StandbyKeeper::is_due(const Observation& seen, const Guest& guest) const {
  const Assignment& assignment = guest.assignment();
  if (assignment.fresh || (!needs_standbys(guest) && guest.standbys.empty())) return false;
  const auto last = reviews_.find(guest.id());
  return last == reviews_.end() || seen.now - last->second.at >= timings::kStandbyReview ||
         (last->second.version != assignment.version && !assignment.learner);
}

void StandbyKeeper::review(const Observation& seen, const Guest& guest) {
  reviews_[guest.id()] = {seen.now, guest.assignment().version};
  // A new standby fetches the module, which a storm can do without. The leases are still renewed.
  if (!guest.assignment().learner && !health_.is_storm_raging()) {
    for (const HostId& host : guest.standbys) std::erase(duties_[host], guest.id());
    state_.set_standbys(guest.id(), needs_standbys(guest) ? choose_standbys(seen, guest, duties_)
                                                          : std::vector<HostId>());
    for (const HostId& host : guest.standbys) duties_[host].push_back(guest.id());
  }
  for (const HostId& host : guest.standbys) {
    TERCET_PROBE("controller: had a host stand by");
    proxy_.lend(host, guest.record.spec.module, timings::kStandbyLease);
    detector_.send(Role::kHost, host.value,
                   cluster::StandBy{guest.record.spec.module, timings::kStandbyLease});
  }
}

void StandbyKeeper::forget_stopped_guests() {
  const auto is_stopped = [&](GuestId id) { return !state_.find(id); };
  if (std::erase_if(reviews_, [&](const auto& entry) { return is_stopped(entry.first); }) == 0) {
    return;
  }
  for (auto& [host, guests] : duties_) std::erase_if(guests, is_stopped);
  std::erase_if(duties_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace tercet::controller
