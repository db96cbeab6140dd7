// Which seats need replacing, and how badly, by what their gateways report.
#include <algorithm>

#include "controller/core/seat_keeper.h"

namespace tercet::controller {
namespace {

// On top of the gateway's own wait. A hiccup of a whole machine is over by then, or shows as one.
constexpr Duration kSlowConfirmed = 50ms;
// When the fault may well not be the host's. It still leaves time to build before the seat is down.
constexpr Duration kDoubtfulSlowConfirmed = 1s;

}  // namespace

Duration SeatKeeper::slowness_to_bear(const Guest& guest, const HostId& seat) const {
  const Assignment& assignment = guest.assignment();
  const size_t slow = std::ranges::count_if(assignment.seats, [&](const Member& other) {
    return guest.spell_of(other.host).state == ReplicaState::kSlow;
  });
  // If all are slow it is the guest or its gateway, and other hosts would be no better.
  if (slow == assignment.seats.size()) return Duration::max();
  const bool doubtful = slow > 1 || health_.is_gateways_fault(guest, seat);
  return doubtful ? kDoubtfulSlowConfirmed : kSlowConfirmed;
}

SeatKeeper::Need SeatKeeper::need_of(const Guest& guest, const HostId& seat) const {
  const Guest::Spell spell = guest.spell_of(seat);
  const Duration lasted = context_.loop.now() - spell.since;
  const auto leaving = ledger_.replacement(guest, seat).leaving;
  const bool vacated =
      std::ranges::find(guest.assignment().seats, seat, &Member::host)->is_vacated();
  if (spell.state == ReplicaState::kDown || vacated || !leaving) return Need::kDown;
  // Two witnesses. A machine that vanishes closes no link, and its seats would all be down at once.
  if (spell.state != ReplicaState::kVoting && lasted >= kSlowConfirmed && health_.is_silent(seat)) {
    return Need::kSilent;
  }
  if (spell.state == ReplicaState::kStalled) return Need::kStuck;
  if (spell.state == ReplicaState::kSlow && lasted >= slowness_to_bear(guest, seat)) {
    return Need::kSlow;
  }
  const bool planned =
      ledger_.is_draining(seat) || find_crowded_seat(ledger_.fleet(), guest.id()) == leaving;
  return planned ? Need::kPlanned : Need::kNone;
}

SeatKeeper::Patient SeatKeeper::worst_seat(const Guest& guest) const {
  Patient worst;
  for (const Member& seat : guest.assignment().seats) {
    const Need need = need_of(guest, seat.host);
    if (need > worst.need) worst = {seat.host, need};
  }
  return worst;
}

bool SeatKeeper::is_at_rest(const Guest& guest, const Case& notes) const {
  const Assignment& assignment = guest.assignment();
  const auto votes = [&](const Member& seat) {
    return guest.spell_of(seat.host).state == ReplicaState::kVoting;
  };
  return !assignment.fresh && !assignment.learner && std::ranges::all_of(assignment.seats, votes) &&
         worst_seat(guest).need == Need::kNone && context_.loop.now() >= notes.no_slow_swap_until;
}

}  // namespace tercet::controller
