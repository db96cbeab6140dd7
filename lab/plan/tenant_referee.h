// Counts where the rules that keep tenants apart do not hold, as they are promised, guest by guest.
// Like the referee of the placement rule, it shares no code with src/controller/placement.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

namespace tercet::plan {

class TenantReferee {
 public:
  struct Guest {
    uint32_t tenant = 0;
    std::vector<uint32_t> hosts;  // All that run a replica of it.
    // The sets of hosts that vote together: its seats, and with a learner, its seats after the
    // swap.
    std::vector<std::vector<uint32_t>> votes;
    std::string gateway;  // Empty if there are none.
  };

  void place(uint64_t id, Guest guest);
  void remove(uint64_t id);

  // The guests that share a host with another of their tenant's.
  const std::set<uint64_t>& meeting() const { return meeting_; }
  // The guests of whose hosts another tenant touches two.
  const std::set<uint64_t>& covered() const { return covered_; }
  // The sum of the hosts on which each guest meets another, and of the tenants that cover it.
  size_t faults() const { return faults_; }
  // The guests that share both a host and a gateway with another tenant's. It looks at all of them.
  size_t count_sharing_a_gateway() const;
  // Over all tenants, the mean share of the others' guests that one covers.
  double mean_cover(uint32_t tenants) const;

 private:
  struct Replica {
    uint64_t guest = 0;
    uint32_t tenant = 0;
  };

  std::set<uint32_t> covering(const Guest& guest) const;
  void acquit(uint64_t id);
  void judge_guests_on(const std::vector<uint32_t>& hosts);

  std::map<uint64_t, Guest> guests_;
  std::vector<std::vector<Replica>> hosts_;
  std::set<uint64_t> meeting_;
  std::set<uint64_t> covered_;
  std::map<uint64_t, size_t> faults_by_guest_;
  size_t faults_ = 0;
};

}  // namespace tercet::plan
