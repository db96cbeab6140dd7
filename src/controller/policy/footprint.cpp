#include "controller/policy/footprint.h"

#include "common/model/seat_change.h"
#include "common/spec/replica_memory.h"

namespace tercet::controller {

placement::Start start_of(const GuestSpec& spec) {
  placement::Demand demand{ReplicaMemory(spec).total_mib(), spec.mips,
                           ReplicaMemory(spec).disk_mib()};
  // Either program may be the one that goes on.
  if (spec.upgrade) {
    const GuestSpec next = revised(spec, spec.upgrade->to);
    demand = {std::max(demand.memory_mib, ReplicaMemory(next).total_mib()),
              std::max(demand.mips, next.mips),
              std::max(demand.disk_mib, ReplicaMemory(next).disk_mib())};
  }
  demand.machine_code = spec.machine_code.value;
  if (demand.machine_code)
    demand.mips = (demand.mips + kMachineCodeSpeedup - 1) / kMachineCodeSpeedup;
  return {demand, spec.timing.seats(), spec.tenant};
}

placement::Footprint footprint_of(const Guest& guest, placement::Fleet& fleet) {
  const Assignment& assignment = guest.assignment();
  placement::Footprint footprint{.demand = start_of(guest.record.spec).demand,
                                 .requests_per_second = guest.requests_per_second,
                                 .tenant = guest.tenant(),
                                 .gateway = assignment.gateway};
  for (const Member& seat : assignment.seats) {
    if (guest.has_forgotten(seat.host)) continue;
    footprint.seats.push_back(fleet.place_of(seat.host));
    if (assignment.learner && assignment.learner->replaces == seat.host) {
      footprint.leaving = footprint.seats.back();
      footprint.vacated = seat.is_vacated();
    }
  }
  if (const auto fourth = fourth_seat(assignment); footprint.seats.size() > kSeats)
    std::swap(*std::ranges::find(footprint.seats, fleet.place_of(*fourth)), footprint.seats.back());
  if (assignment.learner) footprint.learner = fleet.place_of(assignment.learner->member.host);
  if (assignment.standby) footprint.standby = fleet.place_of(assignment.standby->member.host);
  if (assignment.reserve) footprint.standby = fleet.place_of(assignment.reserve->member.host);
  return footprint;
}

}  // namespace tercet::controller
