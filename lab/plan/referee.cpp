#include "lab/plan/referee.h"

#include "common/base/replication.h"

namespace tercet::plan {

void Referee::add_host(const std::string& host, const std::string& machine, size_t slots,
                       const std::string& zone) {
  hosts_[host].zone = zone;
  hosts_[host].machine = machine;
  hosts_[host].slots = slots;
  machines_.insert(machine);
}

Result<> Referee::place(uint64_t guest, const std::vector<std::string>& seats,
                        const std::string& learner) {
  remove(guest);
  std::vector<std::string>& names = guests_[guest] = seats;
  if (!learner.empty()) names.push_back(learner);

  std::set<uint64_t> met;
  for (const std::string& name : names) {
    Host& host = hosts_.at(name);
    for (const uint64_t other : host.guests) {
      if (other == guest) return fail("guest {} is on {} twice", guest, name);
      if (!met.insert(other).second) return fail("guests {} and {} share two hosts", guest, other);
    }
    host.guests.insert(guest);
    if (host.guests.size() > host.slots) return fail("{} has more replicas than slots", name);
  }

  std::set<std::string> machines;
  for (const std::string& seat : seats) machines.insert(hosts_.at(seat).machine);
  if (machines_.size() >= kSeats && machines.size() < seats.size()) {
    return fail("guest {} has two seats on one machine", guest);
  }
  std::set<std::string> zones;
  for (const std::string& seat : seats) {
    const std::string& zone = hosts_.at(seat).zone;
    if (!zone.empty() && !zones.insert(zone).second) sharing_a_zone_.insert(guest);
  }
  return {};
}

void Referee::remove(uint64_t guest) {
  sharing_a_zone_.erase(guest);
  if (const auto entry = guests_.extract(guest)) {
    for (const std::string& name : entry.mapped()) hosts_.at(name).guests.erase(guest);
  }
}

}  // namespace tercet::plan
