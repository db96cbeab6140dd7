// Applies the gateway policy's handovers and the rebalancer's moves.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/policy/gateway_policy.h"
#include "controller/policy/gateway_rebalancer.h"
#include "controller/policy/repair_queue.h"
#include "controller/state/cluster_state.h"
#include "controller/state/failure_detector.h"

namespace tercet::controller {

class GatewayReconciler {
 public:
  GatewayReconciler(const cluster::Context& context, ClusterState& state, Health& health,
                    FailureDetector& detector, RepairQueue& repairs);

  // Its record or its liveness has changed.
  void on_gateway_changed(const GatewayId& id);
  // Acts on the guest's latest report.
  void review(const Guest& guest);
  // Lets the guest's gateway finish what is in flight first.
  void move(const Guest& guest, const GatewayId& to, Handover::Cause cause);
  void on_quiesced(const Guest& guest);
  void on_reach(const GatewayId& id, const cluster::PingHosts& answer);
  void on_unreached(const GatewayId& id, const std::vector<HostId>& hosts);
  // For a guest whose fence has been lifted. Its gateway may follow etcd although it is not heard.
  void hand_back(const Guest& guest);
  void tick();

 private:
  struct PendingMove {
    GatewayId to;
    Epoch from;
    RealTime deadline;
    Handover::Cause cause;
  };

  // If the queue has no room, the next report asks again.
  void repair(const std::optional<Handover>& handover);
  void apply(const Handover& handover);
  void finish_overdue_moves();
  void ask_those_cut_off();
  std::vector<Member> hosts_to_reach(const GatewayId& id) const;

  const cluster::Context& context_;
  ClusterState& state_;
  Health& health_;
  FailureDetector& detector_;
  RepairQueue& repairs_;
  GatewayRebalancer rebalancer_;
  RealTime place_orphans_at_;
  std::map<GuestId, PendingMove> moves_;
  std::map<GatewayId, std::set<HostId>> missed_;  // By each that the rebalancer takes for cut off.
  RealTime ask_at_;
};

}  // namespace tercet::controller
