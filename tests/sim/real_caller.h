// Gives a simulated gateway the real OutboundCaller, with a fake way to the partner and to the
// other gateways. Without it, every call that a gateway places goes straight to Fleet::on_call.
#pragma once

#include <map>

#include "gateway/front/outbound_caller.h"
#include "sim/fleet.h"

namespace tercet::sim {

class RealCaller {
 public:
  RealCaller(Fleet& fleet, Machine& machine);

  void place(const GuestSpec& spec, uint64_t number, const Call& call,
             gateway::CallHandler handler);

 private:
  class Transport;

  size_t inquire(const gateway::CallId& call, const gateway::HearCallNews& hear);
  void pass_on(GuestId guest, const ClientInput& input, gateway::Await await,
               gateway::Respond respond, Arrival arrival);

  Fleet& fleet_;
  Machine& machine_;
  std::map<Bytes, std::pair<GuestId, uint64_t>, std::less<>> calls_by_key_;
  size_t hops_ = 0;
  front::OutboundCaller caller_;
};

}  // namespace tercet::sim
