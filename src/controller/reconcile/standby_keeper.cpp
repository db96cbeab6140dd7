#include "controller/reconcile/standby_keeper.h"

#include <algorithm>

#include "common/base/probe.h"
#include "common/model/seat_change.h"
#include "controller/policy/standby_policy.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using placement::Footprint;
using placement::Place;

// A search looks at every host, on the thread that must notice failures.
constexpr size_t kSearchesPerTick = 8;
constexpr size_t kLooksPerTick = 128;

}  // namespace

void StandbyKeeper::tick() {
  const Observation seen = state_.observe(health_);
  std::erase_if(retry_at_, [&](const auto& entry) { return entry.second <= seen.now; });
  races_sought_ = 0;
  std::erase_if(retry_race_at_, [&](const auto& entry) { return entry.second <= seen.now; });
  std::erase_if(racing_, [&](GuestId id) {
    const Guest* guest = seen.find(id);
    return !guest || !guest->assignment().reserve ||
           guest->reserve.state != ReplicaState::kCatchingUp;
  });
  std::erase_if(building_, [&](GuestId id) {
    const Guest* guest = seen.find(id);
    return !guest || !guest->assignment().standby ||
           guest->standby.state != ReplicaState::kCatchingUp;
  });
  auto next = seen.guests.upper_bound(last_);
  size_t searches = 0;
  for (size_t looks = 0; looks < kLooksPerTick && searches < kSearchesPerTick; ++looks) {
    if (next == seen.guests.end()) {
      last_ = {};
      return;
    }
    const Guest& guest = next++->second;
    last_ = guest.id();
    searches += review(seen, guest);
  }
}

bool StandbyKeeper::review(const Observation& seen, const Guest& guest) {
  if (should_drop_standby(seen, guest)) {
    // So that the same host is not the first choice for the next.
    if (guest.standby.state == ReplicaState::kStalled ||
        guest.standby.state == ReplicaState::kDown) {
      health_.hear_of_late_seat(guest, guest.assignment().standby->member.host, seen.now);
    }
    drop(guest, "which is of no use");
  }
  if (should_drop_reserve(seen, guest)) drop_reserve(guest, "which is of no use");
  if (has_a_needless_seat(seen, guest)) drop(guest, "which it no longer needs");
  // Hosts may have been given other zones, and a guest that was rebuilt has no zone mates yet.
  if (const Assignment& assignment = guest.assignment();
      assignment.next_zone_mates != choose_zone_mates(seen.fleet, guest, assignment) ||
      assignment.is_in_one_zone != needs_a_second_zone(seen.fleet, assignment))
    state_.reassign(guest.id(), assignment);
  if (!should_add_standby(seen, guest) || retry_at_.contains(guest.id()) ||
      building_.size() >= most_planned_builds(seen.fleet)) {
    return false;
  }
  const std::optional<Place> place = find_standby_host(seen, guest, building_);
  if (!place) {
    retry_at_[guest.id()] = seen.now + timings::kStandbyRetry;
    return true;
  }
  TERCET_PROBE("controller: had a host stand by");
  const HostId& host = seen.fleet.host(*place).id;
  context_.log(fmt::format("{}: building a standby on {}", guest.name(), host));
  Assignment assignment = guest.assignment();
  assignment.standby = {state_.member_on(host)};
  building_.insert(guest.id());
  state_.reassign(guest.id(), std::move(assignment));
  return true;
}

void StandbyKeeper::race(const Guest& guest) {
  const Observation seen = state_.observe(health_);
  if (retry_race_at_.contains(guest.id()) || races_sought_ == kSearchesPerTick ||
      racing_.size() >= most_planned_builds(seen.fleet)) {
    return;
  }
  TERCET_PROBE("controller: sought a host to race a learner");
  ++races_sought_;
  const std::optional<Place> place = find_standby_host(seen, guest, building_);
  if (!place) {
    retry_race_at_[guest.id()] = seen.now + timings::kReserveRetry;
    return;
  }
  const HostId& host = seen.fleet.host(*place).id;
  context_.log(fmt::format("{}: building a reserve on {}", guest.name(), host));
  Assignment assignment = guest.assignment();
  assignment.reserve = {state_.member_on(host)};
  racing_.insert(guest.id());
  state_.reassign(guest.id(), std::move(assignment));
}

void StandbyKeeper::drop_reserve(const Guest& guest, std::string_view why) {
  Assignment assignment = guest.assignment();
  context_.log(fmt::format("{}: giving up the reserve on {}, {}", guest.name(),
                           assignment.reserve->member.host, why));
  assignment.reserve.reset();
  retry_race_at_[guest.id()] = context_.loop.now() + timings::kReserveRetry;
  state_.reassign(guest.id(), std::move(assignment));
}

void StandbyKeeper::drop(const Guest& guest, std::string_view why) {
  Assignment assignment = guest.assignment();
  assignment.retiring = fourth_seat(assignment);
  context_.log(fmt::format(
      "{}: giving up the fourth replica on {}, {}", guest.name(),
      assignment.retiring ? *assignment.retiring : assignment.standby->member.host, why));
  assignment.standby.reset();
  retry_at_[guest.id()] = context_.loop.now() + timings::kStandbyRetry;
  state_.reassign(guest.id(), std::move(assignment));
}

std::map<GuestId, Footprint> StandbyKeeper::with_fourths(const Yield& yields) const {
  std::map<GuestId, Footprint> guests;
  for (const auto& [id, footprint] : state_.fleet().guests()) {
    if (!footprint.fourth()) continue;
    const Guest& guest = *state_.find(id);
    const HostId& host = state_.fleet().host(*footprint.fourth()).id;
    const bool can_go = footprint.standby || (may_retire(state_.fleet(), guest, host) &&
                                              guest.assignment().retiring.value_or(host) == host);
    if (can_go && (!yields || yields(guest))) guests[id] = footprint;
  }
  return guests;
}

bool StandbyKeeper::holds_without(const Yield& yields, const std::function<bool()>& check) {
  placement::Fleet& fleet = state_.fleet();
  const std::map<GuestId, Footprint> guests = with_fourths(yields);
  for (const auto& [id, footprint] : guests) fleet.put(id, footprint.without_fourth());
  const bool holds = check();
  for (const auto& [id, footprint] : guests) fleet.put(id, footprint);
  return holds;
}

StandbyKeeper::Room StandbyKeeper::make_way(const Footprint& has, const Search& search,
                                            const Yield& yields) {
  const placement::Demand demand = has.demand;
  std::vector<Place> all = has.seats;  // `has` may be in the fleet, which changes below.
  placement::Fleet& fleet = state_.fleet();
  const std::map<GuestId, Footprint> guests = with_fourths(yields);
  std::vector<Place> found;
  if (guests.empty() || !holds_without(yields, [&] { return !(found = search()).empty(); })) {
    return Room::kNone;
  }

  all.insert(all.end(), found.begin(), found.end());
  const auto is_wanted = [&](Place place) { return std::ranges::count(all, place) > 0; };
  std::vector<GuestId> retiring;
  for (const auto& [id, footprint] : guests) {
    const Place place = *footprint.fourth();
    const bool takes_a_pair =
        is_wanted(place) && std::ranges::any_of(footprint.without_fourth().seats, is_wanted);
    const bool takes_room = std::ranges::count(found, place) > 0 && !fleet.host(place).fits(demand);
    if (!takes_a_pair && !takes_room) continue;
    TERCET_PROBE("controller: a standby made way");
    const Guest& guest = *state_.find(id);
    if (guest.assignment().reserve) {
      drop_reserve(guest, "to make room");
    } else if (!guest.assignment().retiring) {
      drop(guest, "to make room");
    }
    retry_at_[id] = context_.loop.now() + timings::kStandbyRetry;
    // So that no other guest gives up a replica for the same slot.
    if (guest.assignment().retiring)
      fleet.put(retiring.emplace_back(id), footprint.without_fourth());
  }
  for (const GuestId id : retiring) fleet.put(id, guests.at(id));
  return retiring.empty() ? Room::kMade : Room::kComing;
}

}  // namespace tercet::controller
