// A cluster that exists only in the placement's books. It takes the same steps as the controller,
// learners included, and shows each to the referee.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/time.h"
#include "controller/placement/room.h"
#include "controller/placement/separator.h"
#include "lab/plan/paper_gateways.h"
#include "lab/plan/referee.h"
#include "lab/plan/tenant_referee.h"

namespace tercet::plan {

class PaperCluster {
 public:
  struct Tally {
    uint64_t steps = 0;  // Each checked by the referee.
    uint64_t replacements = 0;
    uint64_t moves = 0;  // Made only to make room.
    std::optional<Error> violation;

    // The choices after which the tenants' referee counted more faults than before.
    uint64_t yielding_starts = 0;
    uint64_t yielding_replacements = 0;
    uint64_t separations = 0;  // Moves made only to keep tenants apart.
    // At any one step:
    uint64_t most_meeting = 0;
    uint64_t most_covered = 0;
  };

  // Hosts are dealt out to the machines in turn, and those to the zones.
  // `capacity.machine` is ignored.
  PaperCluster(size_t hosts, size_t machines, size_t gateways, placement::Capacity capacity,
               placement::Demand demand, size_t zones = 1);

  // The time that each decision takes is appended to `times`. Tenants are numbered from 1,
  // and 0 is the operator. A cluster has guests of tenants or of the operator, and not both.
  Result<> start(uint32_t tenant, std::vector<Duration>& times);
  // `draw` is any number: it picks the guest. Returns its tenant.
  uint32_t stop(uint64_t draw);
  void set_up(placement::Place host, bool up);
  // Replaces every seat on a host that is down, as far as that is possible. All learners of one
  // wave are under construction together. Returns the number of waves.
  size_t repair(std::vector<Duration>& times);
  // Does what the controller does in one second to keep tenants apart again.
  void separate();

  size_t guests() const { return running_.size(); }
  // Guests with a seat on a host that is down.
  size_t paused() const { return list_paused().size(); }
  const placement::Fleet& fleet() const { return fleet_; }
  const TenantReferee& tenant_referee() const { return tenant_referee_; }
  const Referee& referee() const { return referee_; }
  const Tally& tally() const { return tally_; }

 private:
  std::vector<placement::Replacement> list_paused() const;
  bool make_room(const placement::Goal& goal);
  void add_learner(const placement::Move& move, bool vacates);
  void swap(const placement::Move& move);
  void record(GuestId guest, placement::Footprint footprint);
  void judge_tenants(GuestId guest, const placement::Footprint& footprint);
  bool serves(GuestId guest) const;

  placement::Start start_;
  placement::Fleet fleet_;
  placement::Separator separator_;
  PaperGateways gateways_;
  Referee referee_;
  TenantReferee tenant_referee_;
  std::vector<GuestId> running_;
  std::set<placement::Place> down_;
  uint64_t last_guest_ = 0;
  uint64_t searches_ = 0;
  Tally tally_;
};

}  // namespace tercet::plan
