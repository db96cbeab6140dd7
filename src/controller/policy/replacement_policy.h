// What to do next so that a guest has three good seats: add a learner beside a seat that is down,
// slow, late or being drained, and swap the two when the gateway asks. The contract with gateways
// is in common/model/assignment.h.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "controller/policy/replacement_budget.h"
#include "controller/policy/seat_need.h"

namespace tercet::controller {

// What has been done for a guest since it was last at rest.
struct ReplacementHistory {
  std::optional<RealTime> left_slow_seat_at;
  // The host of its learner, if that was added for a seat in trouble, which may yet recover.
  std::optional<HostId> stand_in;
  std::optional<Epoch> doubted_in;  // In which that seat was reported, if this leader heard it.
  bool build_failed = false;        // Since its last swap.
  unsigned overtakings = 0;         // Likewise.
  RealTime learner_alone_until;     // See timings::kLearnerHeadStart.
  std::optional<RealTime> learner_added_at;  // If this leader added it.
  unsigned learners_given_up = 0;            // Since its last swap,
  std::set<HostId> failed_hosts;             // and where builds have failed.
};

namespace seat_action {

struct Wait {
  bool operator==(const Wait&) const = default;
};
// Every seat of a new guest votes, so it may take inputs.
struct FinishStart {
  bool operator==(const FinishStart&) const = default;
};
// Nothing is saved yet, so a seat that does not start is simply given to another host.
struct MoveFreshSeat {
  HostId from;
  HostId to;
  bool operator==(const MoveFreshSeat&) const = default;
};
// A forgotten host that has come back empty is like one with a wiped disk.
struct Reinstate {
  HostId seat;
  bool operator==(const Reinstate&) const = default;
};
// In place of the present learner or standby, if there is one. It may be that very standby.
struct AddLearner {
  HostId host;
  SeatNeed serves;
  bool vacates = false;
  std::optional<ReplacementBudget::Account> paid_from;
  bool operator==(const AddLearner&) const = default;
};
// Another seat needs the learner more.
struct RetargetLearner {
  HostId seat;
  bool operator==(const RetargetLearner&) const = default;
};
// Only its own host says that the learner advances, so a reserve is built beside it if there is
// room.
struct RaceLearner {
  bool operator==(const RaceLearner&) const = default;
};
// The reserve is ready first, and the two change places. Only its own host says that too, so the
// learner keeps what it has built.
struct OvertakeLearner {
  bool operator==(const OvertakeLearner&) const = default;
};
struct PromoteLearner {
  bool operator==(const PromoteLearner&) const = default;
};
// Sets Assignment::retiring, or takes that back.
struct Retire {
  std::optional<HostId> seat;
  bool operator==(const Retire&) const = default;
};
// The gateway asks for a SeatChange that is no swap.
struct RecordChange {
  bool operator==(const RecordChange&) const = default;
};
struct DropLearner {
  bool operator==(const DropLearner&) const = default;
};
// The seat has recovered, and the guest lacks a fourth replica anyway.
struct KeepAsStandby {
  bool operator==(const KeepAsStandby&) const = default;
};
// A learner is due, or a fresh seat must move, and no host can take it.
struct SeekRoom {
  SeatNeed wanted;
  bool operator==(const SeekRoom&) const = default;
};

}  // namespace seat_action

using SeatAction =
    std::variant<seat_action::Wait, seat_action::FinishStart, seat_action::MoveFreshSeat,
                 seat_action::Reinstate, seat_action::AddLearner, seat_action::RetargetLearner,
                 seat_action::PromoteLearner, seat_action::DropLearner, seat_action::KeepAsStandby,
                 seat_action::SeekRoom, seat_action::RaceLearner, seat_action::OvertakeLearner,
                 seat_action::Retire, seat_action::RecordChange>;

// There is nothing to decide or remember until its gateway reports a change, or a host is drained.
bool is_at_rest(const Observation& seen, const Guest& guest, const ReplacementHistory& history);

// The hosts of its learner, or of its fresh seats, that are not worth waiting for. Tell Health of
// them before deciding, so that the next host is chosen with that in mind.
std::vector<HostId> failed_builds(const Observation& seen, const Guest& guest,
                                  const ReplacementHistory& history = {});

SeatAction decide_seats(const Observation& seen, const Guest& guest,
                        const ReplacementHistory& history, const ReplacementBudget& budget);

// After SeekRoom: the goal for which other replicas should be moved, if that is worth a search.
std::optional<placement::Replacement> room_to_make(const Observation& seen, const Guest& guest,
                                                   const SeatNeed& wanted);

}  // namespace tercet::controller
