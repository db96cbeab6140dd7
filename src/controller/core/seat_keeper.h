// Keeps each guest on three good hosts: adds a learner beside a seat that is down, slow or being
// drained, and swaps the two when the gateway asks. The contract is in common/model/assignment.h.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "controller/core/allowance.h"
#include "controller/core/health.h"
#include "controller/core/ledger.h"
#include "controller/core/room_maker.h"

namespace tercet::controller {

class SeatKeeper {
 public:
  SeatKeeper(const cluster::Context& context, Ledger& ledger, Health& health, RoomMaker& room);

  // Acts on the guest's latest report.
  void review(GuestId id);
  // For reports that came while nothing could be decided: review_troubled() will act on them.
  void review_later(const std::vector<GuestId>& guests);
  // Looks again at every guest that is not at rest. Call it often, and after a swap.
  void review_troubled();
  // Whether a seat has changed hands since the last review_troubled().
  bool has_freed_room() const { return freed_room_; }

  // Why a seat that should be replaced is not. Empty if there is no such seat.
  std::string obstacle(const Guest& guest) const;

 private:
  // How badly a seat needs replacing, least first.
  enum class Need { kNone, kPlanned, kSlow, kStuck, kSilent, kDown };
  struct Patient {
    HostId seat;
    Need need = Need::kNone;
  };
  // What speaks against a learner.
  struct Failings {
    bool lost = false;
    bool stalled = false;
    bool misplaced = false;

    bool are_its_own() const { return lost || stalled; }
  };
  // How good a guest's right to a spare slot is, least first.
  enum class Claim { kStalled, kOwnWord, kConfirmed };
  // A guest whose learner may have to make way.
  struct Holder {
    GuestId guest;
    Claim claim = Claim::kStalled;
    size_t tenants_learners = 0;
  };
  // What is remembered of a guest while it is not at rest.
  struct Case {
    bool build_failed = false;  // Since the last swap.
    RealTime no_slow_swap_until;
    std::optional<Patient> unplaced;  // No host was found for it.
  };

  void start(const Guest& guest);
  void swap(const Guest& guest);
  void add_learner(const Guest& guest, Case& notes, const Patient& patient);
  void supervise_learner(const Guest& guest, const Patient& patient);
  Failings judge_learner(const Guest& guest, const Patient& served) const;
  bool give_up_learner(const Guest& guest, const Patient& served, const Failings& failings);
  bool place_learner(const Guest& guest, const Patient& patient);
  bool reinstate(const Guest& guest);
  std::optional<placement::Place> find_host(const placement::Replacement& replacement,
                                            bool desperate) const;
  bool is_swamped(placement::Place place) const;
  void restore_vacated_seat(const Guest& guest);
  void drop_learner(const Guest& guest);
  void ask_for_room(const Guest& guest, const Patient& patient);
  placement::Replacement last_resort(const Guest& guest, const Patient& patient) const;

  Duration slowness_to_bear(const Guest& guest, const HostId& seat) const;
  Need need_of(const Guest& guest, const HostId& seat) const;
  Patient worst_seat(const Guest& guest) const;
  bool is_at_rest(const Guest& guest, const Case& notes) const;
  Allowance::Account account_for(const Guest& guest, const Patient& patient) const;
  Claim claim_of(const Guest& guest, const Case& notes, const HostId& seat) const;
  std::vector<Holder> list_holders() const;
  bool preempt_for(const Guest& guest, const Case& notes, const Patient& patient);

  const cluster::Context& context_;
  Ledger& ledger_;
  Health& health_;
  RoomMaker& room_;
  Allowance allowance_;
  std::map<GuestId, Case> cases_;
  bool freed_room_ = false;
  std::optional<std::vector<Holder>> holders_;  // Listed at most once in a round.
};

}  // namespace tercet::controller
