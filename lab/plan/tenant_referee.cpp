#include "lab/plan/tenant_referee.h"

#include <algorithm>

namespace tercet::plan {

void TenantReferee::place(uint64_t id, Guest guest) {
  remove(id);
  for (const uint32_t host : guest.hosts) {
    if (host >= hosts_.size()) hosts_.resize(host + 1);
    hosts_[host].push_back({id, guest.tenant});
  }
  judge_guests_on(guests_.emplace(id, std::move(guest)).first->second.hosts);
}

void TenantReferee::remove(uint64_t id) {
  const auto entry = guests_.extract(id);
  if (!entry) return;
  for (const uint32_t host : entry.mapped().hosts) {
    std::erase_if(hosts_[host], [&](const Replica& replica) { return replica.guest == id; });
  }
  acquit(id);
  judge_guests_on(entry.mapped().hosts);
}

std::set<uint32_t> TenantReferee::covering(const Guest& guest) const {
  std::set<uint32_t> tenants;
  for (const std::vector<uint32_t>& voters : guest.votes) {
    std::vector<uint32_t> on_earlier_hosts;
    for (const uint32_t host : voters) {
      for (const Replica& replica : hosts_[host]) {
        if (replica.tenant != guest.tenant &&
            std::ranges::count(on_earlier_hosts, replica.tenant) != 0) {
          tenants.insert(replica.tenant);
        }
      }
      for (const Replica& replica : hosts_[host]) on_earlier_hosts.push_back(replica.tenant);
    }
  }
  return tenants;
}

void TenantReferee::acquit(uint64_t id) {
  meeting_.erase(id);
  covered_.erase(id);
  if (const auto entry = faults_by_guest_.extract(id)) faults_ -= entry.mapped();
}

void TenantReferee::judge_guests_on(const std::vector<uint32_t>& hosts) {
  for (const uint32_t host : hosts) {
    for (const Replica& replica : hosts_[host]) {
      const Guest& guest = guests_.at(replica.guest);
      const size_t meetings = std::ranges::count_if(guest.hosts, [&](uint32_t own) {
        return std::ranges::count(hosts_[own], guest.tenant, &Replica::tenant) > 1;
      });
      const size_t covers = covering(guest).size();
      acquit(replica.guest);
      if (meetings > 0) meeting_.insert(replica.guest);
      if (covers > 0) covered_.insert(replica.guest);
      if (meetings + covers > 0) faults_ += faults_by_guest_[replica.guest] = meetings + covers;
    }
  }
}

size_t TenantReferee::count_sharing_a_gateway() const {
  std::set<uint64_t> sharing;
  for (const std::vector<Replica>& host : hosts_) {
    for (const Replica& one : host) {
      const std::string& gateway = guests_.at(one.guest).gateway;
      const auto shares = [&](const Replica& other) {
        return other.tenant != one.tenant && guests_.at(other.guest).gateway == gateway;
      };
      if (!gateway.empty() && std::ranges::any_of(host, shares)) sharing.insert(one.guest);
    }
  }
  return sharing.size();
}

double TenantReferee::mean_cover(uint32_t tenants) const {
  size_t covers = 0;
  for (const uint64_t id : covered_) covers += covering(guests_.at(id)).size();
  return covers == 0 ? 0 : static_cast<double>(covers) / guests_.size() / (tenants - 1);
}

}  // namespace tercet::plan
