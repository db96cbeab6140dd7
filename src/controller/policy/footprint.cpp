#include "controller/policy/footprint.h"

#include <algorithm>

#include "common/model/seat_change.h"
#include "common/spec/replica_memory.h"

namespace tercet::controller {

placement::Start start_of(const GuestSpec& spec, bool keys_went_to_disk) {
  const ReplicaMemory now(spec, keys_went_to_disk);
  placement::Demand demand{now.total_mib(), spec.mips, now.disk_mib()};
  // Either program may be the one that goes on.
  if (spec.upgrade) {
    const GuestSpec next = revised(spec, spec.upgrade->to);
    const ReplicaMemory then(next, keys_went_to_disk);
    demand = {std::max(demand.memory_mib, then.total_mib()), std::max(demand.mips, next.mips),
              std::max(demand.disk_mib, then.disk_mib())};
  }
  demand.machine_code = spec.machine_code.value;
  if (demand.machine_code)
    demand.mips = (demand.mips + kMachineCodeSpeedup - 1) / kMachineCodeSpeedup;
  // The operator's guests need not keep apart, but the shards of one of its services must.
  const bool is_own_tenant = spec.tenant.empty() && spec.shard.value;
  return {demand, spec.timing.seats(),
          is_own_tenant ? "the service " + spec.shard.value->service : spec.tenant};
}

placement::Demand growth_of(const GuestSpec& spec, bool keys_went_to_disk) {
  if (!keys_went_to_disk) return {};
  const placement::Demand before = start_of(spec).demand, after = start_of(spec, true).demand;
  return {.memory_mib = after.memory_mib - before.memory_mib,
          .disk_mib = after.disk_mib - before.disk_mib};
}

placement::Footprint footprint_of(const Guest& guest, placement::Fleet& fleet) {
  const Assignment& assignment = guest.assignment();
  placement::Start start = start_of(guest.record.spec);
  placement::Footprint footprint{
      .demand = start.demand,
      .requests_per_second = guest.requests_per_second,
      .tenant = std::move(start.tenant),
      .gateway = assignment.gateway,
      .growth = growth_of(guest.record.spec, guest.record.keys_went_to_disk)};
  for (const Member& seat : assignment.seats) {
    if (guest.has_forgotten(seat.host)) continue;
    footprint.seats.push_back(fleet.place_of(seat.host));
    if (assignment.learner && assignment.learner->replaces == seat.host) {
      footprint.leaving = footprint.seats.back();
      footprint.vacated = seat.is_vacated();
    }
  }
  if (const auto fourth = fourth_seat(assignment); footprint.seats.size() > kSeats)
    std::swap(*std::ranges::find(footprint.seats, fleet.place_of(*fourth)), footprint.seats.back());
  if (assignment.learner) footprint.learner = fleet.place_of(assignment.learner->member.host);
  if (assignment.standby) footprint.standby = fleet.place_of(assignment.standby->member.host);
  if (assignment.reserve) footprint.standby = fleet.place_of(assignment.reserve->member.host);
  return footprint;
}

namespace {

bool must_outlast_a_zone(const placement::Fleet& fleet) { return fleet.zones() >= kSeats; }

// For each zone that has several of these hosts, those hosts.
std::vector<std::vector<HostId>> list_zone_sharers(const placement::Fleet& fleet,
                                                   const std::vector<HostId>& hosts) {
  std::vector<std::vector<HostId>> zones;
  for (const HostId& host : hosts) {
    std::vector<HostId> sharers;
    std::ranges::copy_if(hosts, std::back_inserter(sharers), [&](const HostId& other) {
      const auto here = fleet.find(host), there = fleet.find(other);
      return here && there && fleet.share_zone(*here, *there);
    });
    if (sharers.size() > 1 && sharers.front() == host) zones.push_back(std::move(sharers));
  }
  return zones;
}

}  // namespace

std::vector<HostId> choose_zone_mates(const placement::Fleet& fleet, const Guest& guest,
                                      const Assignment& assignment) {
  if (fleet.zones() == 0 || assignment.fresh) return {};
  const std::vector<HostId> seats = with_change_made(assignment).seat_hosts();
  const std::vector<std::vector<HostId>> zones = list_zone_sharers(fleet, seats);
  if (must_outlast_a_zone(fleet)) {
    std::vector<HostId> mates;
    for (const std::vector<HostId>& zone : zones) {
      // See Assignment::is_in_one_zone.
      if (zone != seats) mates.insert(mates.end(), zone.begin(), zone.end());
    }
    return mates;
  }
  if (seats.size() < kMostSeats) return {};
  for (const std::vector<HostId>& zone : zones) {
    // Or a guest that is down to one seat could never seat its learner.
    const bool has_a_partner = std::ranges::any_of(seats, [&](const HostId& seat) {
      return std::ranges::count(zone, seat) == 0 &&
             guest.replica_on(seat).state != ReplicaState::kDown;
    });
    if (zone.size() == 2 && (has_a_partner || !assignment.learner)) return zone;
  }
  return {};
}

bool needs_a_second_zone(const placement::Fleet& fleet, const Assignment& assignment) {
  if (!must_outlast_a_zone(fleet)) return false;
  const std::vector<HostId> seats = assignment.seat_hosts();
  return std::ranges::count(list_zone_sharers(fleet, seats), seats) > 0;
}

std::optional<placement::Place> find_only_zone(const placement::Fleet& fleet, const Guest& guest,
                                               const HostId& leaver) {
  if (!must_outlast_a_zone(fleet)) return std::nullopt;
  std::vector<placement::Place> staying, living;
  for (const Member& seat : guest.assignment().seats) {
    const auto place = fleet.find(seat.host);
    if (!place || seat.host == leaver || guest.has_forgotten(seat.host)) continue;
    staying.push_back(*place);
    if (guest.replica_on(seat.host).state != ReplicaState::kDown) living.push_back(*place);
  }
  const std::vector<placement::Place>& places = living.empty() ? staying : living;
  const auto is_with_the_first = [&](placement::Place place) {
    return fleet.share_zone(places.front(), place);
  };
  if (places.empty() || !std::ranges::all_of(places, is_with_the_first)) return std::nullopt;
  return places.front();
}

bool keeps_two_zones_without(const placement::Fleet& fleet, const Guest& guest,
                             const HostId& seat) {
  if (!must_outlast_a_zone(fleet)) return true;
  const Assignment& assignment = guest.assignment();
  return can_save(assignment, [&](const Member& other) {
    return other.host != seat && guest.votes_on(other.host);
  });
}

}  // namespace tercet::controller
