#include "unit/controller/policy/paper_cluster.h"

#include "controller/policy/footprint.h"

namespace tercet::controller {

PaperCluster::PaperCluster(int hosts, uint32_t slots)
    : health([this](Role, const std::string& id) { return nodes_.at(id); }, fleet) {
  for (int number = 1; number <= hosts; ++number) set_host(number, slots);
  for (int number = 1; number <= 3; ++number) set_gateway(number);
}

void PaperCluster::set_host(int number, uint32_t slots, const std::string& machine) {
  const HostId id = host(number);
  fleet.set_host(fleet.place_of(id), {{machine.empty() ? id.value : machine, slots}}, true);
  nodes_[id.value] = {.liveness = Liveness::kUp, .heard_at = now};
}

void PaperCluster::set_gateway(int number, const std::string& machine) {
  const GatewayId id = gateway(number);
  gateways_[id].machine = machine.empty() ? id.value : machine;
  nodes_[id.value] = {.liveness = Liveness::kUp, .heard_at = now};
}

void PaperCluster::kill_host(int number) {
  const placement::Place place = fleet.place_of(host(number));
  fleet.set_host(place, fleet.host(place).capacity, false);
  status_of(host(number)).liveness = Liveness::kDown;
}

Guest& PaperCluster::add_guest(const std::vector<int>& seats, const Tenant& tenant, int on) {
  const GuestId id{guests.size() + 1};
  Guest& guest = guests[id];
  guest.record.spec = {.id = id, .tenant = tenant};
  guest.record.assignment = {.gateway = gateway(on), .fresh = false};
  guest.report = GuestReport{.guest = id, .state = GuestState::kServing};
  guest.epoch_since = now - 1min;
  for (const int seat : seats) {
    guest.record.assignment.seats.push_back({host(seat), "address"});
    report(guest, seat, ReplicaState::kVoting, 1min);
  }
  book(guest);
  return guest;
}

void PaperCluster::add_learner(Guest& guest, int on, int replaces, ReplicaState state) {
  guest.record.assignment.learner = {{host(on), "address"}, host(replaces)};
  report(guest, on, state);
  book(guest);
}

void PaperCluster::add_standby(Guest& guest, int on) {
  guest.record.assignment.standby = {{host(on), "there", host(on).value}};
  guest.standby = {ReplicaState::kStandingBy, now - 1min};
  book(guest);
}

void PaperCluster::report(Guest& guest, int on, ReplicaState state, Duration lasted) {
  Guest::ReplicaStatus& replica = guest.replicas[host(on)];
  replica = {state, now - lasted, replica.has_voted || state == ReplicaState::kVoting};
}

void PaperCluster::move(GuestId guest, const GatewayId& to) {
  guests.at(guest).record.assignment.gateway = to;
  book(guests.at(guest));
}

void PaperCluster::book(const Guest& guest) { fleet.put(guest.id(), footprint_of(guest, fleet)); }

Observation PaperCluster::observe() {
  loads_.clear();
  for (const auto& [id, guest] : guests) {
    health.hear(guest, now);
    GatewayLoad& load = loads_[guest.assignment().gateway];
    ++load.guests;
    load.requests += guest.load();
  }
  health.assess(gateways_, guests, now);
  return {now, guests, fleet, draining, gateways_, loads_, health};
}

}  // namespace tercet::controller
