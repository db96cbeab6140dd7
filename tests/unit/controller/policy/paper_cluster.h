// A cluster on paper, from which the pure policies are given their observations. It begins with
// hosts h1, h2 and so on, each on a machine of its own, gateways g1 to g3, and no guests.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <string>

#include "controller/policy/observation.h"

namespace tercet::controller {

class PaperCluster {
 public:
  explicit PaperCluster(int hosts, uint32_t slots = 4);

  static HostId host(int number) { return {fmt::format("h{}", number)}; }
  static GatewayId gateway(int number) { return {fmt::format("g{}", number)}; }

  // On the machine named like it, unless another is given.
  void set_host(int number, uint32_t slots, const std::string& machine = {});
  void set_gateway(int number, const std::string& machine = {});
  void dedicate_gateway(int number, const Tenant& tenant) {
    gateways_.at(gateway(number)).tenant = tenant;
  }
  void kill_host(int number);
  NodeStatus& status_of(const HostId& id) { return nodes_.at(id.value); }
  NodeStatus& status_of(const GatewayId& id) { return nodes_.at(id.value); }

  // It serves, and has done so for a minute.
  Guest& add_guest(const std::vector<int>& seats, const Tenant& tenant = "acme", int gateway = 1);
  void add_learner(Guest& guest, int on, int replaces,
                   ReplicaState state = ReplicaState::kCatchingUp);
  void add_standby(Guest& guest, int on);
  // The guest's gateway has said so of its replica on that host for as long as `lasted`.
  void report(Guest& guest, int on, ReplicaState state, Duration lasted = 0s);
  void move(GuestId guest, const GatewayId& to);

  // Does what a tick of the leader does before it decides: Health hears every guest.
  Observation observe();

  RealTime now = RealTime() + 1h;
  placement::Fleet fleet;
  std::map<GuestId, Guest> guests;
  std::set<HostId> draining;
  Health health;

 private:
  void book(const Guest& guest);

  std::map<std::string, NodeStatus> nodes_;
  std::map<GatewayId, cluster::GatewayRecord> gateways_;
  std::map<GatewayId, GatewayLoad> loads_;
};

}  // namespace tercet::controller
