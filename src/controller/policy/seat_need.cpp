#include "controller/policy/seat_need.h"

#include <algorithm>

#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

Duration slowness_to_bear(const Observation& seen, const Guest& guest, const HostId& seat) {
  const std::vector<Member>& seats = guest.assignment().seats;
  const size_t slow = std::ranges::count_if(seats, [&](const Member& other) {
    return guest.replica_on(other.host).state == ReplicaState::kSlow;
  });
  // If all are slow it is the guest or its gateway, and other hosts would be no better.
  if (slow == seats.size()) return Duration::max();
  // In a storm every host stalls in its turn, and the next would be no better.
  const bool doubtful =
      slow > 1 || seen.health.is_stormy() || seen.health.is_gateways_fault(guest, seat, seen.now);
  return doubtful ? timings::kSlowTolerated : timings::kSlowConfirmed;
}

// It is paused although every seat votes: a median has long been waiting for a proposal.
bool is_held_up(const Guest& guest) {
  return guest.is(GuestState::kPaused) &&
         std::ranges::all_of(guest.assignment().seats, [&](const Member& seat) {
           const ReplicaState state = guest.replica_on(seat.host).state;
           return state == ReplicaState::kVoting || state == ReplicaState::kSlow;
         });
}

// An idle seat has no lag, so only its host knows that its disk hangs, and the guest need not wait
// to find out. But if all hang, other hosts are likely to be no better, and none could be filled.
bool should_leave_hung_disks(const Observation& seen, const Guest& guest) {
  const std::vector<Member>& seats = guest.assignment().seats;
  size_t hung = 0;
  RealTime changed_at;
  for (const Member& seat : seats) {
    hung += seen.health.has_hung_disk(seat.host);
    changed_at = std::max(changed_at, seen.health.disk_changed_at(seat.host));
  }
  const bool is_pressing = hung > 1 || guest.is(GuestState::kPaused);
  return hung < seats.size() &&
         seen.now - changed_at >=
             (is_pressing ? timings::kTwoHungDisksConfirmed : timings::kOneHungDiskConfirmed);
}

Need weigh(const Observation& seen, const Guest& guest, const HostId& seat) {
  const auto [state, since, has_voted, unsound_since] = guest.replica_on(seat);
  const Duration lasted = seen.now - since;
  const auto leaving = seen.replacing(guest, seat).leaving;
  const bool vacated =
      std::ranges::find(guest.assignment().seats, seat, &Member::host)->is_vacated();
  if (state == ReplicaState::kDown || vacated || !leaving) return Need::kDown;
  if (seen.health.has_hung_disk(seat) && should_leave_hung_disks(seen, guest)) {
    return guest.is(GuestState::kPaused) ? Need::kAwaited : Need::kSlow;
  }
  if (is_held_up(guest) && seen.health.is_overdue(seat)) return Need::kAwaited;
  // A machine that vanishes closes no link, and its seats would all be down at once.
  if (state != ReplicaState::kVoting && lasted >= timings::kSlowConfirmed &&
      seen.health.is_silent(seat)) {
    return Need::kSilent;
  }
  if (state == ReplicaState::kStalled) return Need::kStuck;
  if (state == ReplicaState::kSlow && lasted >= slowness_to_bear(seen, guest, seat)) {
    return Need::kSlow;
  }
  // A seat that diverged is rebuilt by copying, which is what a standby is there to spare its
  // guest.
  // One that has yet to vote under a new gateway is only replaying, and will do so soon.
  const bool has_ready_standby =
      guest.assignment().standby && guest.standby.state == ReplicaState::kStandingBy;
  if (state == ReplicaState::kCatchingUp && guest.is(GuestState::kPaused) && has_ready_standby &&
      has_voted && lasted >= timings::kStandbyHeadStart) {
    return Need::kStuck;
  }
  const bool planned =
      seen.draining.contains(seat) || find_crowded_seat(seen.fleet, guest.id()) == leaving ||
      (guest.assignment().is_in_one_zone && seat == guest.assignment().seats.back().host);
  if (planned) return Need::kPlanned;
  return guest.is_late_on(seat) ? Need::kLate : Need::kNone;
}

}  // namespace

SeatNeed need_of(const Observation& seen, const Guest& guest, const HostId& seat) {
  return {seat, weigh(seen, guest, seat)};
}

SeatNeed neediest_seat(const Observation& seen, const Guest& guest) {
  SeatNeed worst;
  for (const Member& seat : guest.assignment().seats) {
    const Need need = weigh(seen, guest, seat.host);
    if (need > worst.need) worst = {seat.host, need};
  }
  return worst;
}

placement::Replacement last_resort(const Observation& seen, const Guest& guest,
                                   const SeatNeed& wanted) {
  placement::Replacement replacement = seen.replacing(guest, wanted.seat);
  replacement.vacates = wanted.need == Need::kDown;
  return replacement;
}

}  // namespace tercet::controller
