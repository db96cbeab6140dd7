// Which replicas sit on which hosts, kept in the shape that choosing needs.
//
// "Any two guests share at most one host" is the same as "any two hosts share at most one guest".
// So each host lists its partners, the hosts with which it already shares a guest, and a set of
// hosts can take a guest only if no two of them are partners.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "common/base/ids.h"
#include "common/base/replication.h"

namespace tercet::placement {

// A host's number in one Fleet.
using Place = uint32_t;

struct Capacity {
  std::string machine;
  uint32_t slots = 0;
  // Zero for no budget.
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  // What its cores keep up with. Unlike a budget, it is exceeded when no other host will do. Zero
  // if unknown.
  uint32_t reservable_mips = 0;
  std::string zone;       // Empty if it has none. Such a host shares a zone with no other.
  uint32_t disk_mib = 0;  // A budget too.
  bool machine_code = false;
};

// What each of a guest's replicas takes, beside a slot.
struct Demand {
  uint32_t memory_mib = 0;
  uint32_t mips = 0;
  uint32_t disk_mib = 0;
  bool machine_code = false;  // Only a host that runs it keeps up with the guest.
};

struct Footprint {
  Demand demand;
  std::vector<Place> seats;      // Of four, the one that the guest would give up is the last.
  std::optional<Place> learner;  // It counts like a seat, for the rule and for capacity.
  uint32_t requests_per_second = 0;
  std::optional<Place> standby;  // Or the reserve. That counts like a seat too.

  // For tenant_rules.h:
  std::string tenant;  // Empty for the operator's own guests.
  GatewayId gateway;
  std::optional<Place> leaving;  // The seat that the learner replaces.
  bool vacated = false;          // That seat is cut off.

  // What each replica has come to take beyond `demand`. Its hosts count that, but a new replica
  // does not need room for it: a guest's callers must not be able to make it irreparable.
  Demand growth;

  std::vector<Place> places() const;
  // The standby or the fourth seat, which the guest can do without.
  std::optional<Place> fourth() const;
  Footprint without_fourth() const;
  // Of one of its places.
  bool runs_on(Place place) const { return !vacated || place != leaving; }
};

class Fleet {
 public:
  // Stands for a tenant's name for as long as it has a guest.
  using TenantNumber = uint64_t;

  struct TenantReplicas {
    TenantNumber number = 0;
    size_t guests = 0;
    std::vector<Place> places;  // One for each replica.
  };

  struct Host {
    HostId id;
    std::optional<Capacity> capacity;  // Empty unless it is a member of the cluster.
    bool open = false;                 // It may be given replicas.
    bool warm = false;                 // By its own report it has little headroom.
    std::vector<GuestId> guests;
    std::vector<Place> partners;        // In order.
    std::vector<TenantNumber> tenants;  // In order, and one for each replica that has a tenant.
    std::vector<TenantNumber> running_tenants;  // The same, without the seats that are vacated.
    size_t learners = 0;
    size_t reserved_slots = 0;
    uint64_t memory_mib = 0;
    uint64_t mips = 0;
    uint64_t disk_mib = 0;
    uint64_t requests_per_second = 0;

    bool has_slot() const {
      return open && capacity && guests.size() + reserved_slots < capacity->slots;
    }
    bool has_memory(const Demand& demand) const;
    bool has_mips(const Demand& demand) const;
    bool has_disk(const Demand& demand) const;
    bool has_engine(const Demand& demand) const {
      return !demand.machine_code || capacity->machine_code;
    }
    bool fits(const Demand& demand) const;
    // If a replica that takes `leaving` were gone.
    bool fits_instead(const Demand& demand, const Demand& leaving) const;
    bool is_fully_reserved() const;
    // The fullest of its budgets plus its measured load, each from 0 to about 1. A host that is
    // warm, or has no core left to reserve, has more than any other.
    double pressure() const;
  };

  // Pressure, then a scrambled number so that equal hosts are not always taken side by side.
  using Rank = std::tuple<double, uint64_t, Place>;

  // Numbers a host when it is first named.
  Place place_of(const HostId& host);
  std::optional<Place> find(const HostId& host) const;
  void set_host(Place place, std::optional<Capacity> capacity, bool open);
  // These hosts are warm, and no others.
  void set_warm(const std::vector<Place>& places);

  // Records facts, and checks nothing: see choice.h.
  void put(GuestId guest, Footprint footprint);
  void erase(GuestId guest);
  // Takes, or gives back, the room and the pairs of hosts of a guest that nothing can move.
  void set_reserved(const std::vector<Place>& places, const Demand& demand, bool is_reserved);

  const std::vector<Host>& hosts() const { return hosts_; }
  const Host& host(Place place) const { return hosts_[place]; }
  // Null unless the host is a member of the cluster.
  const std::string* machine_of(const HostId& id) const;
  std::vector<GuestId> guests_on(const HostId& id) const;
  const Footprint& footprint(GuestId guest) const { return guests_.at(guest); }
  const std::unordered_map<GuestId, Footprint>& guests() const { return guests_; }
  bool has_tenants() const { return !tenants_.empty(); }
  // Null for the operator, and for a tenant with no guest.
  const TenantReplicas* replicas_of(const std::string& tenant) const;
  const std::string& tenant_named_by(TenantNumber number) const { return tenant_names_.at(number); }
  // The open hosts that have a free slot, emptiest first.
  const std::set<Rank>& vacancies() const { return vacancies_; }
  // Half of the members are no fuller than this.
  double median_pressure() const;
  // Of the cluster's members, up or not.
  size_t members() const { return members_; }
  size_t machines() const { return hosts_by_machine_.size(); }
  bool has_hosts_on(const std::string& machine) const {
    return hosts_by_machine_.contains(machine);
  }
  // With three machines, each guest needs them all.
  bool can_spare_a_machine() const { return machines() > kSeats; }
  size_t zones() const { return zones_.size(); }
  // A zone is away while most of its hosts are down or draining.
  size_t zones_present() const;

  // No guest's replica takes more of either budget.
  Demand largest_demand() const;

  size_t learners() const { return learners_; }
  size_t learners_on(const std::string& machine) const;

  bool are_partners(Place one, Place other) const;
  bool share_machine(Place one, Place other) const;
  bool share_zone(Place one, Place other) const;

 private:
  struct Zone {
    size_t members = 0;
    size_t open = 0;
  };

  Rank rank(Place place) const;
  template <class Change>
  void change_host(Place place, Change change);
  void add_to_tenant(const Footprint& footprint);
  void take_from_tenant(const Footprint& footprint);

  std::vector<Host> hosts_;
  std::unordered_map<HostId, Place> places_;
  std::unordered_map<GuestId, Footprint> guests_;
  std::unordered_map<std::string, TenantReplicas> tenants_;
  std::unordered_map<TenantNumber, std::string> tenant_names_;
  TenantNumber last_tenant_ = 0;
  std::set<Rank> vacancies_;
  std::map<std::string, size_t> hosts_by_machine_;
  std::map<std::string, size_t> learners_by_machine_;
  std::map<std::string, Zone> zones_;
  std::multiset<uint32_t> memory_demands_;  // One for each guest.
  std::multiset<uint32_t> mips_demands_;
  std::multiset<uint32_t> disk_demands_;
  size_t members_ = 0;
  size_t learners_ = 0;
};

}  // namespace tercet::placement
