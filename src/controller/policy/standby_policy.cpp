#include "controller/policy/standby_policy.h"

#include <algorithm>

#include "controller/policy/host_ranking.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

// A guest's standby, or its reserve.
struct Standing {
  HostId host;
  Guest::ReplicaStatus status;
};

std::optional<Standing> standby_of(const Guest& guest) {
  const std::optional<Learner>& standby = guest.assignment().standby;
  return standby ? std::optional(Standing{standby->member.host, guest.standby}) : std::nullopt;
}

std::optional<Standing> reserve_of(const Guest& guest) {
  const std::optional<Learner>& reserve = guest.assignment().reserve;
  return reserve ? std::optional(Standing{reserve->member.host, guest.reserve}) : std::nullopt;
}

bool has_lasted(const Observation& seen, const Standing& one, ReplicaState state, Duration time) {
  return one.status.state == state && seen.now - one.status.since > time;
}

// Its host is draining or gone, or shares a machine with a seat. A host that only the controller
// misses is not gone: to build another standby costs too much for a doubt.
bool is_misplaced(const Observation& seen, const Guest& guest, const Standing& one) {
  const HostId& host = one.host;
  const placement::Place place = *seen.fleet.find(host);
  // A seat that was given up for its silence has a moment to come back.
  const bool is_awaited = host == guest.former_seat && !seen.health.has_hung_up(host) &&
                          seen.now - one.status.since < timings::kLeaverPatience;
  return seen.draining.contains(host) || !spreads_after_swap(seen.fleet, {guest.id()}, place) ||
         (seen.health.is_down(host) && one.status.state == ReplicaState::kDown && !is_awaited);
}

bool has_long_hung(const Observation& seen, const HostId& host) {
  return seen.health.has_hung_disk(host) &&
         seen.now - seen.health.disk_changed_at(host) > timings::kStandbyPatience;
}

bool is_untroubled(const Observation& seen, const Guest& guest) {
  const auto votes = [&](const Member& seat) {
    return guest.replica_on(seat.host).state == ReplicaState::kVoting;
  };
  return guest.current_report() && guest.is(GuestState::kServing) && !guest.assignment().learner &&
         std::ranges::all_of(guest.assignment().seats, votes) && !seen.health.is_storm_raging();
}

// Even one that has stalled is likely to be ready before a new replica, once its guest has paused.
bool is_sound(const Observation& seen, const Guest& guest, const std::optional<Standing>& one) {
  if (!one || is_misplaced(seen, guest, *one)) return false;
  if (one->host == guest.former_seat && seen.health.is_overdue(one->host)) return false;
  return !seen.health.has_hung_disk(one->host) &&
         !has_lasted(seen, *one, ReplicaState::kDown, timings::kFirstContact);
}

bool is_of_no_use(const Observation& seen, const Guest& guest, const Standing& one,
                  bool is_needed) {
  if (is_misplaced(seen, guest, one)) return true;
  return is_untroubled(seen, guest) &&
         (!is_needed || has_long_hung(seen, one.host) ||
          has_lasted(seen, one, ReplicaState::kDown, timings::kStandbyPatience) ||
          has_lasted(seen, one, ReplicaState::kStalled, timings::kStandbyPatience));
}

bool is_large(const Guest& guest) {
  // So that a guest near the limit does not have a standby built again and again.
  const int least = kSmallestSnapshotMibWithStandby / (guest.assignment().standby ? 2 : 1);
  return guest.record.spec.program_size >= kSmallestProgramWithStandby ||
         (guest.report && guest.report->snapshot_mib >= least);
}

bool needs_reserve(const Guest& guest) {
  if (!needs_standby(guest) || !guest.report) return false;
  const uint64_t size =
      (uint64_t{guest.report->snapshot_mib} << 20) + guest.record.spec.program_size;
  return size >= kSmallestGuestWithReserve / (guest.assignment().reserve ? 2 : 1) ||
         guest.report->is_slow_to_repeat.value || (guest.was_slow_to_build && is_large(guest));
}

// The emptiest hosts are often those of a machine that has just vanished, and is not yet down.
std::optional<placement::Place> find_host_among(
    const Observation& seen, const Guest& guest, const std::set<GuestId>& building,
    const std::function<bool(placement::Place)>& will_do) {
  const placement::Replacement any_seat{guest.id()};
  return choose_best_learner(seen.fleet, any_seat, [&](placement::Place place) {
    const auto is_built_beside = [&](GuestId other) {
      const auto standby = seen.fleet.footprint(other).standby;
      return standby && seen.fleet.share_machine(*standby, place);
    };
    placement::Penalty penalty = rank_host(seen, guest, any_seat, false, place);
    if (seen.health.is_silent(seen.fleet.host(place).id) || !will_do(place)) penalty.reset();
    if (penalty && std::ranges::any_of(building, is_built_beside)) ++*penalty;
    return penalty;
  });
}

}  // namespace

bool has_raised_limits(const GuestSpec& spec) {
  static const GuestSpec usual;
  return spec.timing.seats() == kSeats &&
         (spec.memory_mib > usual.memory_mib || spec.data_mib > usual.data_mib ||
          spec.key_limit > usual.key_limit || spec.key_history > usual.key_history);
}

bool needs_standby(const Guest& guest) {
  const GuestSpec& spec = guest.record.spec;
  if (spec.timing.seats() != kSeats || guest.is(GuestState::kHalted)) return false;
  return has_raised_limits(spec) || is_large(guest) ||
         (guest.report && guest.report->is_slow_to_repeat.value);
}

std::optional<HostId> find_sound_standby(const Observation& seen, const Guest& guest) {
  std::vector<Standing> sound;
  for (const std::optional<Standing>& one : {standby_of(guest), reserve_of(guest)}) {
    if (is_sound(seen, guest, one)) sound.push_back(*one);
  }
  if (sound.empty()) return std::nullopt;
  const auto doubts = [&](const Standing& one) {
    return std::pair(seen.health.is_overdue(one.host),
                     one.status.state != ReplicaState::kStandingBy);
  };
  return std::ranges::min(sound, {}, doubts).host;
}

bool has_a_ready_reserve(const Observation& seen, const Guest& guest) {
  const std::optional<Standing> reserve = reserve_of(guest);
  return is_sound(seen, guest, reserve) && !seen.health.is_overdue(reserve->host) &&
         has_lasted(seen, *reserve, ReplicaState::kStandingBy, timings::kStandbyHeadStart);
}

// It has its room and its pairs of hosts already, but for the pair with a seat that it vacated.
bool can_put_learner_in_reserve(const Observation& seen, const placement::Reserves& reserves,
                                const Guest& guest) {
  const placement::Place place = *seen.fleet.find(guest.assignment().learner->member.host);
  return std::ranges::none_of(guest.assignment().seats, &Member::is_vacated) &&
         spreads_after_swap(seen.fleet, {guest.id()}, place) &&
         reserves.keeps_tenants_apart(guest.id(), place);
}

bool stands_by_on(const Guest& guest, const HostId& host) {
  const auto is_there = [&](const auto& one) { return one && one->host == host; };
  return is_there(standby_of(guest)) || is_there(reserve_of(guest));
}

// A host that has only been silent for a while has the whole state, and a new standby would take as
// long as a copy. But one that is slow and heard would be no better next time, and two bad
// hosts must not pass a seat to and fro.
bool should_keep_leaver(const Observation& seen, const Guest& guest) {
  const Assignment& assignment = guest.assignment();
  const HostId& leaver = assignment.learner->replaces;
  const bool is_cut_off = guest.has_forgotten(leaver) ||
                          std::ranges::find(assignment.seats, leaver, &Member::host)->is_vacated();
  return needs_standby(guest) && !is_cut_off && seen.health.is_overdue(leaver) &&
         !seen.health.has_hung_up(leaver) && !seen.draining.contains(leaver) &&
         assignment.learner->member.host != guest.former_seat;
}

bool should_drop_standby(const Observation& seen, const Guest& guest) {
  const std::optional<Standing> standby = standby_of(guest);
  return standby && is_of_no_use(seen, guest, *standby, needs_standby(guest));
}

bool should_add_standby(const Observation& seen, const Guest& guest) {
  return !guest.assignment().standby && needs_standby(guest) && is_untroubled(seen, guest);
}

std::optional<placement::Place> find_standby_host(const Observation& seen, const Guest& guest,
                                                  const std::set<GuestId>& building) {
  return find_host_among(seen, guest, building, [](placement::Place) { return true; });
}

bool should_drop_reserve(const Observation& seen, const placement::Reserves& reserves,
                         const Guest& guest) {
  const std::optional<Standing> reserve = reserve_of(guest);
  if (!reserve) return false;
  const placement::Place place = *seen.fleet.find(reserve->host);
  return is_of_no_use(seen, guest, *reserve, needs_reserve(guest)) ||
         !reserves.fits(guest.id(), place);
}

bool should_add_reserve(const Observation& seen, const Guest& guest) {
  return guest.assignment().standby && !guest.assignment().reserve && needs_reserve(guest) &&
         is_untroubled(seen, guest);
}

std::optional<placement::Place> find_reserve_host(const Observation& seen,
                                                  const placement::Reserves& reserves,
                                                  const Guest& guest,
                                                  const std::set<GuestId>& building) {
  return find_host_among(seen, guest, building, [&](placement::Place place) {
    const placement::Fleet::Host& host = seen.fleet.host(place);
    return !host.warm && !host.is_fully_reserved() && reserves.fits(guest.id(), place) &&
           reserves.keeps_tenants_apart(guest.id(), place);
  });
}

}  // namespace tercet::controller
