#include "lab/plan/paper_gateways.h"

#include "controller/policy/gateway_policy.h"

namespace tercet::plan {

using namespace controller;

PaperGateways::PaperGateways(size_t count) {
  for (size_t number = 1; number <= count; ++number) records_[{fmt::format("g{}", number)}];
}

GatewayId PaperGateways::assign(GuestId id, const placement::Footprint& footprint,
                                const placement::Fleet& fleet) {
  if (records_.empty()) return {};
  const auto all_are_up = [](Role, const std::string&) {
    return NodeStatus{.liveness = Liveness::kUp};
  };
  const Health health(all_are_up, fleet);
  const std::set<HostId> draining;
  const Observation seen{{}, guests_, fleet, draining, records_, loads_, health};
  std::vector<Member> seats;
  seats.reserve(footprint.seats.size());
  for (const placement::Place seat : footprint.seats) seats.push_back({fleet.host(seat).id});
  GatewayId gateway = choose_gateway(seen, footprint.tenant, seats).value();

  Guest& guest = guests_[id];
  guest.record.spec.tenant = footprint.tenant;
  guest.record.assignment.gateway = gateway;
  ++loads_[gateway].guests;
  loads_[gateway].requests += guest.load();
  return gateway;
}

void PaperGateways::remove(GuestId id) {
  const auto entry = guests_.extract(id);
  if (!entry) return;
  GatewayLoad& load = loads_.at(entry.mapped().assignment().gateway);
  --load.guests;
  load.requests -= entry.mapped().load();
}

}  // namespace tercet::plan
