#include "controller/policy/standby_policy.h"

#include <algorithm>

#include "controller/policy/host_ranking.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

bool has_lasted(const Observation& seen, const Guest& guest, ReplicaState state, Duration time) {
  return guest.standby.state == state && seen.now - guest.standby.since > time;
}

// Its host is draining or gone, or shares a machine with a seat. A host that only the controller
// misses is not gone: to build another standby costs too much for a doubt.
bool is_misplaced(const Observation& seen, const Guest& guest) {
  const placement::Place place = *seen.fleet.footprint(guest.id()).standby;
  const HostId& host = seen.fleet.host(place).id;
  // A seat that was given up for its silence has a moment to come back.
  const bool is_awaited = host == guest.former_seat && !seen.health.has_hung_up(host) &&
                          seen.now - guest.standby.since < timings::kLeaverPatience;
  return seen.draining.contains(host) || !spreads_after_swap(seen.fleet, {guest.id()}, place) ||
         (seen.health.is_down(host) && guest.standby.state == ReplicaState::kDown && !is_awaited);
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
  // So that a guest near the limit does not have one built again and again.
  const int least = kSmallestSnapshotMibWithStandby / (guest.assignment().standby ? 2 : 1);
  return has_raised_limits(spec) || spec.program_size >= kSmallestProgramWithStandby ||
         (guest.report && guest.report->snapshot_mib >= least);
}

// Even one that has stalled is likely to be ready before a new replica, once its guest has paused.
bool has_sound_standby(const Observation& seen, const Guest& guest) {
  const std::optional<Learner>& standby = guest.assignment().standby;
  if (!standby || is_misplaced(seen, guest)) return false;
  const HostId& host = standby->member.host;
  if (host == guest.former_seat && seen.health.is_overdue(host)) return false;
  return !seen.health.has_hung_disk(host) &&
         !has_lasted(seen, guest, ReplicaState::kDown, timings::kFirstContact);
}

// A host that has only been silent for a while has the whole state, and a new standby would take a
// second for each 50 MiB. But one that is slow and heard would be no better next time, and two bad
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
  if (!guest.assignment().standby) return false;
  if (is_misplaced(seen, guest)) return true;
  return is_untroubled(seen, guest) &&
         (!needs_standby(guest) || has_long_hung(seen, guest.assignment().standby->member.host) ||
          has_lasted(seen, guest, ReplicaState::kDown, timings::kStandbyPatience) ||
          has_lasted(seen, guest, ReplicaState::kStalled, timings::kStandbyPatience));
}

bool should_add_standby(const Observation& seen, const Guest& guest) {
  return !guest.assignment().standby && needs_standby(guest) && is_untroubled(seen, guest);
}

// The emptiest hosts are often those of a machine that has just vanished, and is not yet down.
std::optional<placement::Place> find_standby_host(const Observation& seen, const Guest& guest,
                                                  const std::set<GuestId>& building) {
  const placement::Replacement any_seat{guest.id()};
  return choose_best_learner(seen.fleet, any_seat, [&](placement::Place place) {
    const auto is_built_beside = [&](GuestId other) {
      const auto standby = seen.fleet.footprint(other).standby;
      return standby && seen.fleet.share_machine(*standby, place);
    };
    placement::Penalty penalty = rank_host(seen, guest, any_seat, false, place);
    if (seen.health.is_silent(seen.fleet.host(place).id)) penalty.reset();
    if (penalty && std::ranges::any_of(building, is_built_beside)) ++*penalty;
    return penalty;
  });
}

}  // namespace tercet::controller
