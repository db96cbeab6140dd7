// Applies the replacement policy to every guest that is not at rest.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/past/successions.h"
#include "controller/policy/preemption.h"
#include "controller/policy/repair_queue.h"
#include "controller/policy/replacement_policy.h"
#include "controller/reconcile/defragmenter.h"
#include "controller/reconcile/standby_keeper.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class SeatReconciler {
 public:
  SeatReconciler(const cluster::Context& context, ClusterState& state, Health& health,
                 Defragmenter& defragmenter, StandbyKeeper& standbys, RepairQueue& repairs,
                 const Successions& successions);

  // Acts on these guests' latest reports.
  void review(const std::vector<GuestId>& guests);
  // For reports that came while nothing could be decided: tick() will act on them.
  void review_later(const std::vector<GuestId>& guests);
  // Has Health hear every guest that is not at rest, and count. Call it before deciding anything.
  void assess();
  // Looks again at those guests, and at how busy the hosts are.
  void tick();

  // Why a seat that should be replaced is not. Empty if there is no such seat.
  std::string obstacle(const Guest& guest) const;

 private:
  void reconcile(GuestId id);
  bool must_wait_for_its_turn(const Observation& seen, const Guest& guest);
  void pass_turn();
  void keep_headroom();
  StandbyKeeper::Room take_room_of_standbys(const Guest& guest, const SeatNeed& wanted);
  void take_room_for_forgotten_seat(const Guest& guest);
  bool preempt_for(const Guest& guest, const SeatNeed& wanted);

  void apply(const Guest&, const seat_action::Wait&) {}
  void apply(const Guest& guest, const seat_action::FinishStart&);
  void apply(const Guest& guest, const seat_action::MoveFreshSeat& move);
  void apply(const Guest& guest, const seat_action::Reinstate& reinstate);
  void apply(const Guest& guest, const seat_action::AddLearner& add);
  void apply(const Guest& guest, const seat_action::RetargetLearner& retarget);
  void apply(const Guest& guest, const seat_action::RaceLearner&) { standbys_.race(guest); }
  void apply(const Guest& guest, const seat_action::OvertakeLearner&);
  void apply(const Guest& guest, const seat_action::Retire& retire);
  void apply(const Guest& guest, const seat_action::RecordChange&);
  void apply(const Guest& guest, const seat_action::PromoteLearner&);
  void apply(const Guest& guest, const seat_action::DropLearner&);
  void apply(const Guest& guest, const seat_action::KeepAsStandby&);
  void apply(const Guest& guest, const seat_action::SeekRoom& seek);
  void hurry_learners_ahead_of(const Guest& guest, const SeatNeed& wanted);
  void reassign(const Guest& guest, Assignment assignment);

  const cluster::Context& context_;
  ClusterState& state_;
  Health& health_;
  Defragmenter& defragmenter_;
  StandbyKeeper& standbys_;
  RepairQueue& repairs_;
  const Successions& successions_;
  ReplacementBudget budget_;
  std::map<GuestId, ReplacementHistory> troubled_;
  std::map<GuestId, SeatNeed> unplaced_;
  RealTime next_heat_review_at_;
  RealTime next_relief_at_;
  std::optional<Preemption> preemption_;  // Kept within one call, while no guest changes.
  bool freed_room_ = false;               // Since the last tick.
};

}  // namespace tercet::controller
