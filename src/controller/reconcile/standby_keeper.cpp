#include "controller/reconcile/standby_keeper.h"

#include <algorithm>

#include "common/base/probe.h"
#include "controller/policy/standby_policy.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using placement::Footprint;
using placement::Place;

// A search looks at every host, on the thread that must notice failures.
constexpr size_t kSearchesPerTick = 8;
constexpr size_t kLooksPerTick = 128;

// A build takes the budgets of two machines. More at once would only make each of them slower.
size_t most_builds(const placement::Fleet& fleet) {
  return std::max<size_t>(4, fleet.machines() / 2);
}

}  // namespace

void StandbyKeeper::tick() {
  const Observation seen = state_.observe(health_);
  races_sought_ = 0;
  std::erase_if(retry_at_, [&](const auto& entry) { return entry.second <= seen.now; });
  std::erase_if(retry_reserve_at_, [&](const auto& entry) { return entry.second <= seen.now; });
  std::erase_if(building_, [&](GuestId id) {
    const Guest* guest = seen.find(id);
    return !guest || !guest->assignment().standby ||
           guest->standby.state != ReplicaState::kCatchingUp;
  });
  std::erase_if(building_reserves_, [&](GuestId id) {
    const Guest* guest = seen.find(id);
    return !guest || !guest->assignment().reserve ||
           guest->reserve.state != ReplicaState::kCatchingUp;
  });
  auto next = seen.guests.upper_bound(last_);
  std::vector<const Guest*> looked_at;
  size_t searches = 0;
  while (looked_at.size() < kLooksPerTick && searches < kSearchesPerTick) {
    if (next == seen.guests.end()) {
      last_ = {};
      break;
    }
    const Guest& guest = *looked_at.emplace_back(&next++->second);
    last_ = guest.id();
    searches += review(seen, guest);
  }
  // Afterwards, or a reserve could be begun on the host that the next guest's standby takes.
  for (const Guest* guest : looked_at) {
    if (searches == 2 * kSearchesPerTick) return;
    searches += review_reserve(seen, *guest);
  }
}

bool StandbyKeeper::review(const Observation& seen, const Guest& guest) {
  if (should_drop_standby(seen, guest)) {
    // So that the same host is not the first choice for the next.
    if (guest.standby.state == ReplicaState::kStalled ||
        guest.standby.state == ReplicaState::kDown) {
      health_.hear_of_late_seat(guest, guest.assignment().standby->member.host, seen.now);
    }
    const bool was_a_seat = guest.assignment().standby->member.host == guest.former_seat;
    drop(guest, "which is of no use");
    if (was_a_seat) retry_at_.erase(guest.id());
  }
  if (!should_add_standby(seen, guest) || retry_at_.contains(guest.id()) ||
      building_.size() >= most_builds(seen.fleet)) {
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

// First standbys come first: no reserve keeps one from being built.
bool StandbyKeeper::review_reserve(const Observation& seen, const Guest& guest) {
  if (should_drop_reserve(seen, state_.reserves(), guest)) {
    if (guest.reserve.state == ReplicaState::kStalled ||
        guest.reserve.state == ReplicaState::kDown) {
      health_.hear_of_late_seat(guest, guest.assignment().reserve->member.host, seen.now);
    }
    drop_reserve(guest, "which is of no use");
  }
  if (!should_add_reserve(seen, guest) || retry_reserve_at_.contains(guest.id()) ||
      building_.size() + building_reserves_.size() >= most_builds(seen.fleet)) {
    return false;
  }
  add_reserve(seen, guest);
  return true;
}

void StandbyKeeper::race(const Guest& guest) {
  const Observation seen = state_.observe(health_);
  if (retry_reserve_at_.contains(guest.id()) || races_sought_ == kSearchesPerTick ||
      building_reserves_.size() >= most_builds(seen.fleet)) {
    return;
  }
  TERCET_PROBE("controller: sought a host to race a learner");
  ++races_sought_;
  add_reserve(seen, guest);
}

void StandbyKeeper::add_reserve(const Observation& seen, const Guest& guest) {
  const std::optional<Place> place = find_reserve_host(seen, state_.reserves(), guest, building_);
  if (!place) {
    retry_reserve_at_[guest.id()] = seen.now + timings::kReserveRetry;
    return;
  }
  const HostId& host = seen.fleet.host(*place).id;
  context_.log(fmt::format("{}: building a reserve on {}", guest.name(), host));
  Assignment assignment = guest.assignment();
  assignment.reserve = {state_.member_on(host)};
  building_reserves_.insert(guest.id());
  state_.reassign(guest.id(), std::move(assignment));
}

void StandbyKeeper::drop_reserve(const Guest& guest, std::string_view why) {
  Assignment assignment = guest.assignment();
  context_.log(fmt::format("{}: giving up the reserve on {}, {}", guest.name(),
                           assignment.reserve->member.host, why));
  assignment.reserve.reset();
  retry_reserve_at_[guest.id()] = context_.loop.now() + timings::kReserveRetry;
  state_.reassign(guest.id(), std::move(assignment));
}

void StandbyKeeper::drop(const Guest& guest, std::string_view why) {
  Assignment assignment = guest.assignment();
  context_.log(fmt::format("{}: giving up the standby on {}, {}", guest.name(),
                           assignment.standby->member.host, why));
  assignment.standby.reset();
  retry_at_[guest.id()] = context_.loop.now() + timings::kStandbyRetry;
  state_.reassign(guest.id(), std::move(assignment));
}

std::map<GuestId, Footprint> StandbyKeeper::with_standbys(const Yield& yields) const {
  std::map<GuestId, Footprint> guests;
  for (const auto& [id, footprint] : state_.fleet().guests()) {
    if (!footprint.standby) continue;
    if (!yields || yields(*state_.find(id))) guests[id] = footprint;
  }
  return guests;
}

bool StandbyKeeper::holds_without(const Yield& yields, const std::function<bool()>& check) {
  placement::Fleet& fleet = state_.fleet();
  const std::map<GuestId, Footprint> guests = with_standbys(yields);
  for (auto [id, footprint] : guests) {
    footprint.standby.reset();
    fleet.put(id, std::move(footprint));
  }
  const bool holds = check();
  for (const auto& [id, footprint] : guests) fleet.put(id, footprint);
  return holds;
}

bool StandbyKeeper::make_way(const Footprint& has, const Search& search, const Yield& yields) {
  const placement::Demand demand = has.demand;
  std::vector<Place> all = has.seats;  // `has` may be in the fleet, which changes below.
  const placement::Fleet& fleet = state_.fleet();
  const std::map<GuestId, Footprint> guests = with_standbys(yields);
  std::vector<Place> found;
  if (guests.empty() || !holds_without(yields, [&] { return !(found = search()).empty(); })) {
    return false;
  }

  all.insert(all.end(), found.begin(), found.end());
  const auto is_wanted = [&](Place place) { return std::ranges::count(all, place) > 0; };
  for (const auto& [id, footprint] : guests) {
    const Place place = *footprint.standby;
    const bool takes_a_pair = is_wanted(place) && std::ranges::any_of(footprint.seats, is_wanted);
    const bool takes_room = std::ranges::count(found, place) > 0 && !fleet.host(place).fits(demand);
    if (!takes_a_pair && !takes_room) continue;
    TERCET_PROBE("controller: a standby made way");
    // Or it would become the standby, and might be in the way itself.
    const Guest& guest = *state_.find(id);
    if (guest.assignment().reserve) drop_reserve(guest, "to make room");
    drop(guest, "to make room");
  }
  return true;
}

}  // namespace tercet::controller
