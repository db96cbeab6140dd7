#include "controller/core/seat_keeper.h"

#include <algorithm>
#include <array>

#include "common/base/probe.h"

namespace tercet::controller {
namespace {

// For one guest. Well inside the bound on the gap, or a neighbour that follows the replica from
// host to host could push it past the bound, and pause the guest, before it may be moved again.
constexpr Duration kSlowSwapGap = 1s;
// A gateway may call a host down until it has first reached it.
constexpr Duration kFirstContact = 400ms;
// How many more learners than the average one machine is given at a time, if others have room.
constexpr size_t kBuildsOverShare = 2;

// A guest that is starting, recovering or deposed calls hosts down for other reasons.
bool speaks_of_its_seats(const Guest& guest) {
  return guest.current_report() && !guest.assignment().fresh &&
         !guest.is(GuestState::kRecovering) && !guest.is(GuestState::kDeposed);
}

}  // namespace

SeatKeeper::SeatKeeper(const cluster::Context& context, Ledger& ledger, Health& health,
                       RoomMaker& room)
    : context_(context), ledger_(ledger), health_(health), room_(room) {}

void SeatKeeper::review_troubled() {
  freed_room_ = false;
  holders_.reset();
  for (const auto& [id, notes] : cases_) {
    const Guest* guest = ledger_.find(id);
    if (guest && speaks_of_its_seats(*guest)) health_.hear(*guest, context_.loop.now());
  }
  health_.assess(context_.loop.now());
  for (auto next = cases_.begin(); next != cases_.end();) review(next++->first);
}

void SeatKeeper::review_later(const std::vector<GuestId>& guests) {
  for (const GuestId id : guests) cases_.try_emplace(id);
}

void SeatKeeper::review(GuestId id) {
  const Guest* guest = ledger_.find(id);
  Case& notes = cases_[id];
  if (!guest || is_at_rest(*guest, notes)) {
    cases_.erase(id);
    return;
  }
  const GuestReport* report = guest->current_report();
  if (!report) return;
  notes.unplaced.reset();
  if (reinstate(*guest)) return;
  if (guest->assignment().fresh) return start(*guest);
  if (report->wants_swap && guest->assignment().learner) return swap(*guest);
  // Without the log there is nothing to build a learner from.
  if (guest->is(GuestState::kRecovering)) return restore_vacated_seat(*guest);
  if (guest->is(GuestState::kDeposed)) return;

  health_.hear(*guest, context_.loop.now());
  const Patient patient = worst_seat(*guest);
  if (guest->assignment().learner) return supervise_learner(*guest, patient);
  if (patient.need != Need::kNone) add_learner(*guest, notes, patient);
}

// Nothing is saved yet, so a seat that does not answer is simply given to another host.
void SeatKeeper::start(const Guest& guest) {
  Assignment assignment = guest.assignment();
  if (guest.is(GuestState::kStarted) || guest.is(GuestState::kHalted)) {
    assignment.fresh = false;
    return ledger_.reassign(guest.id(), std::move(assignment));
  }
  for (Member& seat : assignment.seats) {
    const Guest::Spell spell = guest.spell_of(seat.host);
    const bool unreachable =
        spell.state == ReplicaState::kDown && context_.loop.now() - spell.since >= kFirstContact;
    if (!unreachable && spell.state != ReplicaState::kStalled) continue;

    health_.accuse(guest, seat.host, context_.loop.now());
    const auto place = find_host(ledger_.replacement(guest, seat.host), false);
    if (!place) {
      ask_for_room(guest, {seat.host, Need::kStuck});
      continue;
    }
    context_.log(fmt::format("{}: {} did not start it, so {} will", guest.name(), seat.host,
                             ledger_.member_at(*place).host));
    seat = ledger_.member_at(*place);
    ++assignment.epoch.value;
    return ledger_.reassign(guest.id(), std::move(assignment));
  }
}

void SeatKeeper::swap(const Guest& guest) {
  Assignment assignment = guest.assignment();
  const Learner learner = *std::exchange(assignment.learner, std::nullopt);
  *std::ranges::find(assignment.seats, learner.replaces, &Member::host) = learner.member;
  context_.log(fmt::format("{}: {} takes the seat of {}", guest.name(), learner.member.host,
                           learner.replaces));
  ledger_.reassign(guest.id(), std::move(assignment));
  cases_.at(guest.id()).build_failed = false;
  freed_room_ = true;
}

void SeatKeeper::add_learner(const Guest& guest, Case& notes, const Patient& patient) {
  const RealTime now = context_.loop.now();
  const bool urgent = patient.need >= Need::kStuck;
  const bool held_back = now < notes.no_slow_swap_until || health_.is_storm(guest.tenant());
  if (patient.need == Need::kSlow && held_back) return;
  const Allowance::Account account = account_for(guest, patient);
  if (!urgent && !allowance_.covers(account, now)) return;
  if (!place_learner(guest, patient) &&
      !(preempt_for(guest, notes, patient) && place_learner(guest, patient))) {
    notes.unplaced = patient;
    return ask_for_room(guest, patient);
  }
  if (!urgent) allowance_.charge(account, now);
  if (patient.need == Need::kSlow) notes.no_slow_swap_until = now + kSlowSwapGap;
}

std::optional<placement::Place> SeatKeeper::find_host(const placement::Replacement& replacement,
                                                      bool desperate) const {
  const placement::Fleet& fleet = ledger_.fleet();
  const Guest& guest = *ledger_.find(replacement.guest);
  // What ails a host often ails its whole machine, whose other hosts may not have been accused yet.
  const auto is_beside_leaver = [&](placement::Place place) {
    if (!replacement.leaving || !fleet.can_spare_a_machine()) return false;
    const auto& leaver = fleet.host(*replacement.leaving).capacity;
    return leaver && leaver->machine == fleet.host(place).capacity->machine;
  };
  return health_.avoiding(
      guest.tenant(), desperate, context_.loop.now(), [&](const placement::Avoid& suspect) {
        const auto unfit = [&](placement::Place place) {
          return guest.has_forgotten(fleet.host(place).id) || (suspect && suspect(place));
        };
        const auto poor = [&](placement::Place place) {
          return unfit(place) || is_beside_leaver(place);
        };
        auto found = choose_learner(fleet, replacement, [&](placement::Place place) {
          return poor(place) || is_swamped(place);
        });
        if (!found) found = choose_learner(fleet, replacement, poor);
        return found ? found : choose_learner(fleet, replacement, unfit);
      });
}

// The emptiest hosts are often all on one machine, which has just come back. It would be sent the
// snapshots of every guest of the next machine to fail, and they would all wait for its network.
bool SeatKeeper::is_swamped(placement::Place place) const {
  const placement::Fleet& fleet = ledger_.fleet();
  return fleet.learners_on(fleet.host(place).capacity->machine) >=
         fleet.learners() / fleet.machines() + kBuildsOverShare;
}

placement::Replacement SeatKeeper::last_resort(const Guest& guest, const Patient& patient) const {
  placement::Replacement replacement = ledger_.replacement(guest, patient.seat);
  replacement.vacates = patient.need == Need::kDown;
  return replacement;
}

// A recovery that does not finish may be waiting for all three seats.
void SeatKeeper::restore_vacated_seat(const Guest& guest) {
  if (std::ranges::any_of(guest.assignment().seats, &Member::is_vacated) &&
      context_.loop.now() - guest.epoch_since > kFirstContact) {
    drop_learner(guest);
  }
}

void SeatKeeper::drop_learner(const Guest& guest) {
  Assignment assignment = guest.assignment();
  if (!assignment.learner) return;
  context_.log(fmt::format("{}: giving up the replica on {}", guest.name(),
                           assignment.learner->member.host));
  assignment.learner.reset();
  ledger_.reassign(guest.id(), std::move(assignment));
}

// A forgotten host that comes back empty is like one with a wiped disk, if the rule still lets it.
bool SeatKeeper::reinstate(const Guest& guest) {
  if (guest.assignment().learner) return false;
  for (const HostId& seat : guest.record.assignment.forgotten) {
    const auto place = ledger_.fleet().find(seat);
    if (place && can_be_learner(ledger_.fleet(), ledger_.replacement(guest, seat), *place)) {
      ledger_.reinstate(guest.id(), seat);
      return true;
    }
  }
  return false;
}

bool SeatKeeper::place_learner(const Guest& guest, const Patient& patient) {
  auto place = find_host(ledger_.replacement(guest, patient.seat), patient.need >= Need::kStuck);
  const bool vacates = !place && patient.need == Need::kDown;
  if (vacates) place = find_host(last_resort(guest, patient), true);
  if (!place) return false;
  static constexpr std::array kReasons{"is to be left",     "is to be left", "is slow",
                                       "does not catch up", "is silent",     "is down"};
  Assignment assignment = guest.assignment();
  assignment.learner = {ledger_.member_at(*place), patient.seat};
  if (vacates) {
    TERCET_PROBE("controller: vacated a seat");
    std::ranges::find(assignment.seats, patient.seat, &Member::host)->address.clear();
  }
  context_.log(fmt::format("{}: {} {}, building a replica on {}", guest.name(), patient.seat,
                           kReasons.at(static_cast<size_t>(patient.need)),
                           assignment.learner->member.host));
  ledger_.reassign(guest.id(), std::move(assignment));
  return true;
}

SeatKeeper::Failings SeatKeeper::judge_learner(const Guest& guest, const Patient& served) const {
  const placement::Fleet& fleet = ledger_.fleet();
  const HostId& host = guest.assignment().learner->member.host;
  const placement::Place place = *fleet.find(host);
  const Guest::Spell spell = guest.spell_of(host);
  const bool storm = health_.is_storm(guest.tenant());
  const bool pressing = served.need > Need::kSlow || (served.need == Need::kSlow && !storm);
  const bool surely_down =
      !fleet.host(place).open || context_.loop.now() - spell.since > kFirstContact;
  return {.lost = spell.state == ReplicaState::kDown && (pressing || surely_down),
          .stalled = spell.state == ReplicaState::kStalled && (pressing || !storm),
          .misplaced = ledger_.is_draining(host) ||
                       !spreads_after_swap(fleet, ledger_.replacement(guest, served.seat), place)};
}

// False if the learner is kept after all.
bool SeatKeeper::give_up_learner(const Guest& guest, const Patient& served,
                                 const Failings& failings) {
  const placement::Fleet& fleet = ledger_.fleet();
  const HostId& host = guest.assignment().learner->member.host;
  if (failings.are_its_own()) {
    health_.accuse_with_machine(guest, host, context_.loop.now());
    cases_.at(guest.id()).build_failed = true;
  }
  const bool needed = served.need != Need::kNone;
  if (!needed || !place_learner(guest, served)) {
    // A stalled one is better than none, unless it keeps out a seat whose host is back.
    const auto is_back = [&](const Member& seat) {
      const auto at = fleet.find(seat.host);
      return seat.is_vacated() && at && fleet.host(*at).open;
    };
    const bool of_use = needed && !failings.lost && !failings.misplaced;
    if (of_use && std::ranges::none_of(guest.assignment().seats, is_back)) return false;
    drop_learner(guest);
  }
  return true;
}

void SeatKeeper::supervise_learner(const Guest& guest, const Patient& patient) {
  Assignment assignment = guest.assignment();
  Patient served{assignment.learner->replaces, need_of(guest, assignment.learner->replaces)};
  const bool retarget = patient.need > served.need && patient.need >= Need::kSlow;
  if (retarget) served = patient;

  const Failings failings = judge_learner(guest, served);
  const bool unfit = failings.are_its_own() || failings.misplaced;
  if (unfit && give_up_learner(guest, served, failings)) return;
  if (!retarget) return;
  assignment.learner->replaces = served.seat;
  ledger_.reassign(guest.id(), std::move(assignment));
}

// While a neighbour is leaving the same host, wait: that alone often makes room. But another
// tenant's guest may be on the move for ever.
void SeatKeeper::ask_for_room(const Guest& guest, const Patient& patient) {
  for (const GuestId id : ledger_.guests_on(patient.seat)) {
    const Guest& neighbour = *ledger_.find(id);
    if (neighbour.assignment().learner && neighbour.tenant() == guest.tenant()) return;
  }
  const placement::Replacement replacement = last_resort(guest, patient);
  // A host that would do is only a suspect, and may soon be cleared.
  if (!choose_learner(ledger_.fleet(), replacement)) room_.ask(guest.tenant(), replacement);
}

Allowance::Account SeatKeeper::account_for(const Guest& guest, const Patient& patient) const {
  if (patient.need == Need::kPlanned) return Allowance::Shared::kPlannedMoves;
  if (!health_.is_restless(guest) && health_.is_confirmed_bad(patient.seat, context_.loop.now())) {
    return Allowance::Shared::kConfirmedFaults;
  }
  return guest.tenant();
}

SeatKeeper::Claim SeatKeeper::claim_of(const Guest& guest, const Case& notes,
                                       const HostId& seat) const {
  const auto& learner = guest.assignment().learner;
  if (learner && guest.spell_of(learner->member.host).state == ReplicaState::kStalled) {
    return Claim::kStalled;
  }
  const bool confirmed = !notes.build_failed && health_.is_confirmed_bad(seat, context_.loop.now());
  return confirmed ? Claim::kConfirmed : Claim::kOwnWord;
}

// The weakest claim first, and among equals the tenant that holds most.
std::vector<SeatKeeper::Holder> SeatKeeper::list_holders() const {
  std::vector<Holder> holders;
  std::map<Tenant, size_t> held;
  for (const auto& [id, notes] : cases_) {
    const Guest* guest = ledger_.find(id);
    if (!guest || !guest->assignment().learner) continue;
    ++held[guest->tenant()];
    holders.push_back({id, claim_of(*guest, notes, guest->assignment().learner->replaces)});
  }
  for (Holder& holder : holders) {
    holder.tenants_learners = held[ledger_.find(holder.guest)->tenant()];
  }
  std::ranges::stable_sort(holders, [](const Holder& one, const Holder& other) {
    return std::tie(one.claim, other.tenants_learners) <
           std::tie(other.claim, one.tenants_learners);
  });
  return holders;
}

// Drops another tenant's learner that is in the way, if its claim is weaker, or is as weak and its
// tenant has more than its share. True if it did.
bool SeatKeeper::preempt_for(const Guest& guest, const Case& notes, const Patient& patient) {
  if (patient.need < Need::kSlow) return false;
  if (!holders_) holders_ = list_holders();
  const Claim claim = claim_of(guest, notes, patient.seat);
  const size_t own = std::ranges::count_if(*holders_, [&](const Holder& holder) {
    const Guest* other = ledger_.find(holder.guest);
    return other && other->tenant() == guest.tenant();
  });
  const auto will_do = [&](placement::Place place) {
    return patient.need >= Need::kStuck ||
           health_.suspicion(place, guest.tenant(), context_.loop.now()) !=
               Health::Suspicion::kPresent;
  };
  for (const Holder& holder : *holders_) {
    if (holder.claim == Claim::kConfirmed) break;
    if (holder.claim == claim && holder.tenants_learners < own + 2) continue;
    const Guest* other = ledger_.find(holder.guest);
    if (!other || !other->assignment().learner || other->tenant() == guest.tenant()) continue;
    const auto freed = freed_by(ledger_.fleet(), last_resort(guest, patient), other->id());
    if (std::ranges::none_of(freed, will_do)) continue;
    TERCET_PROBE("controller: preempted a learner");
    drop_learner(*other);
    holders_.reset();
    return true;
  }
  return false;
}

std::string SeatKeeper::obstacle(const Guest& guest) const {
  const auto found = cases_.find(guest.id());
  if (found == cases_.end() || !found->second.unplaced) return {};
  const Patient& patient = *found->second.unplaced;
  const placement::Replacement replacement = last_resort(guest, patient);
  if (choose_learner(ledger_.fleet(), replacement)) return {};
  return fmt::format("no host can take over from {}: {}", patient.seat,
                     explain(ledger_.fleet(), replacement));
}

}  // namespace tercet::controller
