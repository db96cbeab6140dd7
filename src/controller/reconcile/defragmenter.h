// Carries out the moves of controller/placement/room.h, one at a time. Each tenant has one plan at
// most, and tenants take turns at searching, so that one with many stuck guests holds up no other.
// Beside those it makes the moves of controller/placement/separator.h, also one at a time.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <string_view>

#include "controller/placement/room.h"
#include "controller/placement/separator.h"
#include "controller/policy/health.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class Defragmenter {
 public:
  Defragmenter(const cluster::Context& context, ClusterState& state, const Health& health)
      : context_(context), state_(state), health_(health) {}

  // True if replicas are moving, for this goal or for an earlier one: then try again shortly.
  bool work_towards(const Tenant& tenant, const placement::Goal& goal);
  // The same in the tenant's turn. Ask before every tick for as long as the room is wanted.
  void ask(const Tenant& tenant, const placement::Replacement& replacement);
  void tick();

 private:
  struct Plan {
    std::deque<placement::Move> moves;
    RealTime deadline;
    std::string_view purpose;
    bool is_for_a_zone = false;
    bool has_begun = false;  // The first of its moves.
  };
  // After a move for a zone that failed.
  struct Setback {
    Duration wait{};
    RealTime next_try;
  };

  void serve_next_in_turn();
  void separate_tenants();
  bool may_separate(const placement::Move& move) const;
  Health::Suspicion suspicion_of(GuestId guest, placement::Place host) const;
  // For a move that adds a zone: the same, but to a host under no suspicion if there is one.
  placement::Move to_a_clean_host(placement::Move move) const;
  void end_separations();
  // False once the plan is done, or has failed.
  bool advance(Plan& plan);
  bool is_movable(GuestId id, bool is_for_a_zone = false) const;

  const cluster::Context& context_;
  ClusterState& state_;
  const Health& health_;
  std::map<Tenant, Plan> plans_;
  std::map<Tenant, placement::Replacement> asked_;
  Tenant last_served_;
  RealTime next_turn_at_;
  uint64_t searches_ = 0;
  placement::Separator separator_;
  std::list<Plan> separations_;
  RealTime next_separation_at_;
  std::map<GuestId, Setback> setbacks_;
};

}  // namespace tercet::controller
