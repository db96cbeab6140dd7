// The fixture of the gateways' policy and of their rebalancer.
#pragma once

#include "controller/policy/gateway_policy.h"
#include "controller/policy/gateway_rebalancer.h"
#include "unit/controller/policy/paper_cluster.h"

namespace tercet::controller {

class Gateways : public testing::Test, protected PaperCluster {
 protected:
  // The rebalancer has known them for a while.
  Gateways() : PaperCluster(3) {
    now -= 10s;
    rebalance_for(10s);
  }

  // They share no host with each other, or with h1 to h3.
  void add_guests(int on, int count, uint32_t requests_per_second = 0) {
    for (int n = 0; n < count; ++n) {
      const int first = next_host_ += 3;
      add_guest({first, first + 1, first + 2}, "acme", on).requests_per_second =
          requests_per_second;
    }
  }
  std::string chosen(const Tenant& tenant = "acme") {
    return choose_gateway(observe(), tenant, {{host(1)}, {host(2)}, {host(3)}})
        .value_or(GatewayId{})
        .value;
  }
  std::vector<size_t> counts() {
    const Observation seen = observe();
    std::vector<size_t> all;
    for (const auto& [id, record] : seen.gateways) all.push_back(seen.load_of(id).guests);
    return all;
  }
  GuestId first_guest_on(int on) const {
    for (const auto& [id, guest] : guests) {
      if (guest.assignment().gateway == gateway(on)) return id;
    }
    return {};
  }
  void stop(GuestId guest) {
    fleet.erase(guest);
    guests.erase(guest);
  }
  RealTime hand_over_orphans() {
    const OrphanPlan plan = place_orphans(observe());
    for (const Handover& handover : plan.handovers) move(handover.guest, handover.to);
    return plan.ask_again_at;
  }
  // Makes each move at once, and returns how many there were.
  size_t rebalance_for(Duration duration) {
    size_t moves = 0;
    for (const RealTime end = now + duration; now < end; now += 25ms) {
      if (const auto next = rebalancer.poll(observe(), {})) {
        move(next->guest, next->to);
        ++moves;
      }
    }
    return moves;
  }

  GatewayRebalancer rebalancer{[lot = uint64_t{0}]() mutable { return lot += 7919; }};

 private:
  int next_host_ = 7;
};

}  // namespace tercet::controller
