#include "tools/lab/plan/tenant_referee.h"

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
  meeting_.erase(id);
  covered_.erase(id);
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

void TenantReferee::judge_guests_on(const std::vector<uint32_t>& hosts) {
  for (const uint32_t host : hosts) {
    for (const auto& [id, tenant] : hosts_[host]) {
      const Guest& guest = guests_.at(id);
      const bool meets = std::ranges::any_of(guest.hosts, [&](uint32_t own) {
        return std::ranges::count(hosts_[own], guest.tenant, &Replica::tenant) > 1;
      });
      meeting_.erase(id);
      covered_.erase(id);
      if (meets) meeting_.insert(id);
      if (!covering(guest).empty()) covered_.insert(id);
    }
  }
}

double TenantReferee::mean_cover(uint32_t tenants) const {
  size_t covers = 0;
  for (const uint64_t id : covered_) covers += covering(guests_.at(id)).size();
  return covers == 0 ? 0 : static_cast<double>(covers) / guests_.size() / (tenants - 1);
}

}  // namespace tercet::plan
