// Whether a host, a machine or a gateway is bad, and for whom. Nothing else decides that.
//
// There are two sources. Heartbeats are the controller's own evidence, and hold for everybody.
// What gateways report of a guest's replicas may be that guest's own doing: see accusations.h.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/records/messages.h"
#include "controller/placement/fleet.h"
#include "controller/policy/accusations.h"
#include "controller/policy/broken_paths.h"
#include "controller/policy/guest.h"
#include "controller/policy/liveness.h"
#include "controller/policy/storm.h"

namespace tercet::controller {

class Health {
 public:
  // What the failure detector says of a node.
  using Heartbeats = std::function<NodeStatus(Role, const std::string& id)>;
  using Guests = std::map<GuestId, Guest>;
  using Gateways = std::map<GatewayId, cluster::GatewayRecord>;
  // How lately a host or its machine was accused. A slow host that has been emptied would
  // otherwise be the first choice for the next replica.
  enum class Suspicion { kNone, kPast, kPresent, kHungDisk };

  Health(Heartbeats heartbeats, const placement::Fleet& fleet)
      : heartbeats_(std::move(heartbeats)), fleet_(fleet) {}

  // ---- Evidence

  // Takes the guest's slow and down seats as accusations. They lapse unless this is repeated.
  void hear(const Guest& guest, RealTime now);
  void hear_of_failed_build(const Guest& guest, const HostId& host, RealTime now);
  // Once, when the seat is given up. Its host is then not the first choice for the next replica.
  void hear_of_late_seat(const Guest& guest, const HostId& host, RealTime now) {
    accuse(guest, host, now);
  }
  // When a guest is taken from it, since it cannot reach hosts that are up.
  void hear_of_cut_off(const GatewayId& gateway, RealTime now) {
    cut_off_[gateway] = {status_of(gateway).incarnation, now};
  }
  void hear_of_unreached(const GatewayId& gateway, const std::vector<HostId>& hosts, RealTime now);
  // See RepairQueue::is_congested().
  void set_repairs_congested(bool congested) { are_repairs_congested_ = congested; }
  // For a host that has restarted, or is gone.
  void clear(const HostId& host) { hosts_.erase(host); }
  // Counts what has been heard. Storms and starved gateways are as of the last call.
  void assess(const Gateways& gateways, const Guests& guests, RealTime now);

  // ---- Hosts and their machines

  bool is_up(const HostId& host) const { return status_of(host).liveness == Liveness::kUp; }
  bool is_down(const HostId& host) const { return status_of(host).liveness == Liveness::kDown; }
  bool has_hung_up(const HostId& host) const { return status_of(host).hung_up; }
  bool is_overdue(const HostId& host) const { return status_of(host).overdue; }
  // By its own word, which can cost it only its own replicas.
  bool has_hung_disk(const HostId& host) const { return status_of(host).leaving; }
  // When it last began or ceased to say so.
  RealTime disk_changed_at(const HostId& host) const { return status_of(host).leaving_changed_at; }
  // Its heartbeat is overdue. In a storm that says too little, and it must have stopped.
  bool is_silent(const HostId& host) const;
  // Its heartbeats have lately shown that it has more to do than it can. Or, in a storm, they have
  // only just stopped, and the rest of its machine is still heard.
  bool is_strained(const HostId& host, RealTime now) const;
  bool lacks_headroom(const HostId& host, RealTime now) const {
    return is_overdue(host) || is_strained(host, now);
  }
  NodeLoad load_of(const HostId& host) const { return status_of(host).load; }
  // It is bad on evidence that no one tenant can make.
  bool is_confirmed_bad(const HostId& host, RealTime now) const;
  Suspicion suspicion(placement::Place place, const Tenant& tenant, RealTime now) const;

  // ---- Trouble that is not a host's fault

  Storm::Phase storm() const { return storm_.phase(); }
  bool is_storm_raging() const { return storm() == Storm::Phase::kRaging; }
  // Many nodes still look slow.
  bool is_stormy() const { return is_storm_raging() || storm() == Storm::Phase::kLasting; }
  // Then nodes are late because of the repairs themselves. That is a storm too.
  bool are_repairs_congested() const { return are_repairs_congested_; }
  // Only then is anything moved for the sake of balance.
  bool is_calm() const { return storm() == Storm::Phase::kCalm; }
  // To a gateway whose own network stalls, hosts all over the cluster seem slow, and to no other.
  bool is_gateways_fault(const Guest& guest, const HostId& slow_seat, RealTime now) const;
  // It accuses enough hosts for a storm, and nobody confirms that.
  bool accuses_many_alone(const Tenant& tenant) const { return alarmists_.contains(tenant); }
  // It has accused more hosts than it has seats: its trouble follows it from host to host. Hosts
  // that the controller too has found down do not count.
  bool is_restless(const Guest& guest) const;

  // ---- Gateways

  // Of those that are not lost. They beat often, so this is the first sign of too much work.
  bool do_most_gateways_lag(const Gateways& gateways, RealTime now) const;
  // It is up, and is not shutting down.
  bool is_available(const GatewayId& gateway) const;
  Duration silence_of(const GatewayId& gateway, RealTime now) const {
    return now - status_of(gateway).heard_at;
  }
  bool is_leaving(const GatewayId& gateway) const { return status_of(gateway).leaving; }
  // It has registered, and has not yet had its chance to call.
  bool is_expected(const GatewayId& gateway) const;
  RealTime up_since(const GatewayId& gateway) const { return status_of(gateway).up_since; }
  // By this controller, which hears heartbeats also while it does not lead.
  bool was_heard_after(const GatewayId& gateway, RealTime time) const;
  // It has kept missing ticks while the others have not, which spends its guests' slips. That is
  // held against it for a long time, since it misses none once it is empty.
  bool is_starved(const GatewayId& gateway) const { return starved_.contains(gateway); }
  bool still_misses_ticks(const GatewayId& gateway, RealTime now) const;
  // It is far from starved.
  bool is_punctual(const GatewayId& gateway) const;
  // Some gateway is down, but keeps its guests for now because of a storm.
  bool spares_a_gateway() const { return !spared_.empty(); }
  // The process that the guest was given to is gone.
  bool is_orphan(const Guest& guest) const;
  bool is_path_broken(const GatewayId& gateway, const HostId& host) const {
    return paths_.is_broken(gateway, host);
  }
  // Its gateway cannot reach a quorum of its hosts, and another gateway could.
  bool is_cut_off(const Guest& guest) const;
  // It has long been unable to start, or to get a third seat, and its gateway has missed several
  // hosts that are up. Another gateway could recover it.
  bool is_kept_from_new_hosts(const Guest& guest, RealTime now) const;
  // When that process last lost a guest for either, if that was of late. An empty gateway misses no
  // host, and would be the first choice for the next guest.
  std::optional<RealTime> cut_off_at(const GatewayId& gateway) const;
  // The guest's own hosts, and any other that its gateway has called down since it last served.
  std::vector<HostId> hosts_tried_for(const Guest& guest) const;

 private:
  using Machine = std::string;
  struct Finding {
    uint64_t incarnation = 0;
    RealTime found_at;
  };
  // The hosts that one gateway has called down, since the guest last served.
  struct Misses {
    uint64_t incarnation = 0;
    RealTime heard_at;
    std::map<HostId, RealTime> since;
  };

  NodeStatus status_of(const HostId& id) const;
  NodeStatus status_of(const GatewayId& id) const;
  void accuse(const Guest& guest, const HostId& host, RealTime now);
  void note_misses(const Guest& guest, RealTime now);
  bool was_alive_at(const HostId& host, RealTime time) const;
  void forget_the_old(RealTime now);
  void survey(const Guests& guests, RealTime now);
  bool do_many_hosts_look_slow(bool has_several_tenants, RealTime now) const;
  bool do_many_gateways_look_slow(const Gateways& gateways, RealTime now) const;
  void find_alarmists(RealTime now);
  void find_live_machines(const Gateways& gateways, RealTime now);
  bool may_be_only_slow(const GatewayId& gateway, const Machine& machine, RealTime now) const;
  void find_starved(const Gateways& gateways, RealTime now);

  const Heartbeats heartbeats_;
  const placement::Fleet& fleet_;
  std::map<HostId, Accusations> hosts_;
  std::map<Machine, Accusations> machines_;
  std::map<Machine, std::map<GatewayId, Accusations>> slow_paths_;
  std::map<GuestId, std::map<HostId, RealTime>> accused_by_;

  BrokenPaths paths_;
  bool are_repairs_congested_ = false;
  bool has_several_tenants_ = false;  // These two are as of the last survey.
  bool are_most_guests_late_ = false;
  RealTime next_survey_at_ = RealTime::min();
  Storm storm_;
  std::set<Tenant> alarmists_;
  std::set<Machine> live_machines_;
  std::set<GatewayId> spared_;
  std::map<GatewayId, Finding> starved_;
  std::map<GatewayId, Finding> cut_off_;
  std::map<GuestId, Misses> misses_;
};

}  // namespace tercet::controller
