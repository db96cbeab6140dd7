#include "controller/policy/repair_queue.h"

#include <algorithm>
#include <cmath>

#include "common/base/check.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

// From shut to open. Most of a repair's cost comes long after its start, so once the ceiling has
// had to fall, a quick rise would overshoot.
constexpr size_t kTicksToOpen = 12;
constexpr double kTicksToFall = 12;
constexpr double kTicksToRise = 192;

// A recovery that has no quorum of hosts takes nobody's time, and nor does a learner that is ready.
bool is_being_repaired(const Observation& seen, const Guest& guest) {
  const Assignment& assignment = guest.assignment();
  if (!guest.report || guest.is(GuestState::kRecovering)) {
    const auto is_down = [&](const Member& seat) { return seen.health.is_down(seat.host); };
    return 2 * std::ranges::count_if(assignment.seats, is_down) < std::ssize(assignment.seats);
  }
  if (assignment.retiring) return true;
  return assignment.learner &&
         guest.replica_on(assignment.learner->member.host).state != ReplicaState::kVoting;
}

}  // namespace

void RepairQueue::review(const Observation& seen) {
  do_gateways_lag_ = seen.health.do_most_gateways_lag(seen.gateways, seen.now);
  largest_window_ = std::max<size_t>(
      kFewestHosts, std::ranges::count(seen.fleet.hosts(), true, &placement::Fleet::Host::open));
  ceiling_ = std::clamp(ceiling_ + (do_gateways_lag_ ? -1 / kTicksToFall : 1 / kTicksToRise),
                        1.0 / 6, 1.0);
  window_ = std::max(smallest_window(),
                     std::min<size_t>(under_way_.size() + largest_window_ / kTicksToOpen,
                                      std::lround(ceiling_ * largest_window_)));

  std::erase_if(under_way_, [&](const auto& entry) {
    const Guest* guest = seen.find(entry.first);
    if (guest && is_being_repaired(seen, *guest)) return false;
    if (guest && guest->is(GuestState::kServing))
      last_success_began_at_ = std::max(last_success_began_at_, entry.second.began_at);
    return true;
  });
  // If later ones succeed, it is slow for reasons of its own. If none does, more would not help.
  const RealTime too_old =
      std::max(seen.now - timings::kLongestRepairTurn,
               std::min(seen.now - timings::kRepairTurn, last_success_began_at_));
  std::erase_if(under_way_, [&](const auto& entry) { return entry.second.began_at < too_old; });
  tenants_under_way_.clear();
  for (const auto& [guest, repair] : under_way_) tenants_under_way_.insert(repair.tenant);
}

bool RepairQueue::is_congested() const {
  const bool do_lost_seats_wait =
      !waiting_.empty() && waiting_.begin()->first.first == Harm::kHostIsLost;
  return are_orphans_waiting_ || do_lost_seats_wait || under_way_.size() > half_capacity();
}

bool RepairQueue::has_room_for(Harm harm) const {
  if (are_orphans_waiting_ || room() == 0) return false;
  return harm != Harm::kCanWait || under_way_.size() < half_capacity();
}

bool RepairQueue::is_within_share(const Tenant& tenant, Harm harm) const {
  return harm == Harm::kHostIsLost || tenant.empty() ||
         tenants_under_way_.count(tenant) < half_capacity();
}

bool RepairQueue::admit_or_enqueue(const Guest& guest, Harm harm) {
  withdraw(guest.id());
  if (under_way_.contains(guest.id())) return true;
  if (has_room_for(harm) && is_within_share(guest.tenant(), harm)) return true;
  waiting_[{harm, guest.id()}] = guest.tenant();
  harms_[guest.id()] = harm;
  TERCET_CHECK(harms_.size() == waiting_.size());
  return false;
}

std::optional<GuestId> RepairQueue::pop() {
  for (const auto& [turn, tenant] : waiting_) {
    const auto [harm, guest] = turn;
    if (!has_room_for(harm)) break;
    if (!is_within_share(tenant, harm)) continue;
    withdraw(guest);
    return guest;
  }
  return std::nullopt;
}

void RepairQueue::withdraw(GuestId guest) {
  if (const auto harm = harms_.extract(guest)) waiting_.erase({harm.mapped(), guest});
}

void RepairQueue::begin(const Guest& guest, RealTime now) {
  withdraw(guest.id());
  if (under_way_.try_emplace(guest.id(), Repair{guest.tenant(), now}).second)
    tenants_under_way_.insert(guest.tenant());
}

}  // namespace tercet::controller
