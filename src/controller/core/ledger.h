// The leader's picture of the cluster: what etcd holds, plus what is on its way there.
//
// Every change to a guest goes through here, so that its record, its hosts' residencies and the
// placement's books change together.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/membership/mirror.h"
#include "controller/core/commit_chain.h"
#include "controller/placement/choice.h"

namespace tercet::controller {

struct Guest {
  struct Spell {
    ReplicaState state = ReplicaState::kCatchingUp;
    RealTime since;
  };

  cluster::GuestRecord record;

  // The rest is known to this leader alone.
  RealTime epoch_since;
  uint64_t epoch_version = 0;         // Older reports speak of another epoch.
  std::optional<GuestReport> report;  // The latest of this epoch.
  std::map<HostId, Spell> spells;     // How long each replica has been as that report says.
  uint32_t requests_per_second = 0;
  uint64_t sampled_requests = 0;
  std::optional<RealTime> sampled_at;

  GuestId id() const { return record.spec.id; }
  const std::string& name() const { return record.spec.name; }
  const std::string& tenant() const { return record.spec.tenant; }
  const Assignment& assignment() const { return record.assignment; }
  // Null unless the gateway has spoken of the assignment as it now is. Act on nothing else.
  const GuestReport* current_report() const;
  bool is(GuestState state) const { return report && report->state == state; }
  bool has_forgotten(const HostId& seat) const;
  Spell spell_of(const HostId& host) const;
};

class Ledger {
 public:
  // `mirror` must hold all that earlier leaders wrote.
  Ledger(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain);

  const std::map<GuestId, Guest>& guests() const { return guests_; }
  const Guest* find(GuestId id) const;
  const Guest* find(const std::string& name) const;
  std::vector<GuestId> guests_on(const HostId& host) const;
  bool uses_module(const std::string& hash) const { return module_users_.contains(hash); }

  const Guest& add(GuestSpec spec, Assignment assignment, std::optional<GatewayId> chosen_gateway);
  void choose_gateway(GuestId id, const GatewayId& gateway);
  // Gives `assignment` the next version.
  void reassign(GuestId id, Assignment assignment);
  // Either way the guest begins a new epoch.
  void set_suspended(GuestId id, bool suspended);
  void remove(GuestId id);
  // For a host on which the guest is not placed.
  void write_tombstone(const HostId& host, const Tombstone& tombstone);
  // False if the report is out of date.
  bool take(const GuestReport& report);

  const std::map<HostId, cluster::HostRecord>& hosts() const { return hosts_; }
  // Empty for a host that has no record.
  std::string machine_of(const HostId& host) const;
  // An empty record for a host that has none.
  void set_host(const HostId& host, std::optional<cluster::HostRecord> record, bool up);
  bool is_draining(const HostId& host) const { return draining_.contains(host); }
  void set_draining(const HostId& host, bool draining, bool up);
  void forget_host(const HostId& host);
  // Gives a forgotten seat its residency again.
  void reinstate(GuestId id, const HostId& seat);

  size_t count_on(const GatewayId& gateway) const;
  // Its guests' requests a second, and a little for each guest.
  uint64_t load_of(const GatewayId& gateway) const;
  static uint64_t load_of(const Guest& guest);

  placement::Fleet& fleet() { return fleet_; }
  const placement::Fleet& fleet() const { return fleet_; }
  Member member_at(placement::Place place) const;
  placement::Replacement replacement(const Guest& guest, const HostId& seat) const;

 private:
  struct Burden {
    size_t guests = 0;
    uint64_t load = 0;
  };

  Guest& admit(cluster::GuestRecord record);
  void advance(Guest& guest, cluster::GuestRecord record, Assignment assignment);
  uint64_t draw_nonce() const;
  void enter(const Guest& guest);
  void withdraw(const Guest& guest);
  void rewrite(Guest& guest, cluster::GuestRecord record);
  void write(const cluster::GuestRecord* before, const cluster::GuestRecord* after);
  void sample_rate(Guest& guest);

  const cluster::Context& context_;
  CommitChain& chain_;
  std::map<GuestId, Guest> guests_;
  std::map<std::string, GuestId> names_;
  std::map<HostId, cluster::HostRecord> hosts_;
  std::set<HostId> draining_;
  std::map<GatewayId, Burden> burdens_;
  std::map<std::string, size_t> module_users_;
  placement::Fleet fleet_;
};

placement::Start start_of(const GuestSpec& spec);

}  // namespace tercet::controller
