// Whether a host, a machine or a gateway is bad, and for whom.
//
// There are two sources. Heartbeats are the controller's own evidence, and hold for everybody.
// What gateways report of a guest's replicas may be that guest's own doing: see accusations.h.
#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/core/accusations.h"
#include "controller/core/ledger.h"
#include "controller/core/roster.h"

namespace tercet::controller {

class Health {
 public:
  // How lately a host or its machine was accused. A slow host that has been emptied would
  // otherwise be the first choice for the next replica.
  enum class Suspicion { kNone, kPast, kPresent };

  Health(const Roster& roster, const placement::Fleet& fleet) : roster_(roster), fleet_(fleet) {}

  // Takes the guest's slow and down seats as accusations. They lapse unless this is repeated.
  void hear(const Guest& guest, RealTime now);
  void accuse(const Guest& guest, const HostId& host, RealTime now);
  // A machine that cannot build one replica may well be out of its gateway's reach. Its other hosts
  // would look well from here, and be the emptiest.
  void accuse_with_machine(const Guest& guest, const HostId& host, RealTime now);
  // For a host that has restarted, or is gone.
  void clear(const HostId& host) { hosts_.erase(host); }
  // Counts what has been heard. Storms and faulty gateways are as of the last call.
  void assess(RealTime now);

  Suspicion suspicion(placement::Place place, const Tenant& tenant, RealTime now) const;
  // It is bad on evidence that no one tenant can make.
  bool is_confirmed_bad(const HostId& host, RealTime now) const;
  // Its heartbeat is late, and not just as those of many others are.
  bool is_silent(const HostId& host) const;
  // When many hosts are in trouble at once the cause is not theirs, and moves only add load.
  bool is_storm(const Tenant& tenant) const;
  // To a gateway whose own network stalls, hosts all over the cluster seem slow, and to no other.
  bool is_gateways_fault(const Guest& guest, const HostId& seat) const;
  // It has accused more hosts than it has seats: its trouble follows it from host to host.
  bool is_restless(const Guest& guest) const;

  // Calls `choose` with ever fewer hosts to avoid, until it finds some.
  template <class Choose>
  auto avoiding(const Tenant& tenant, bool desperate, RealTime now, Choose choose) const {
    const auto worse_than = [&](Suspicion most) -> placement::Avoid {
      return [&, most](placement::Place place) { return suspicion(place, tenant, now) > most; };
    };
    auto chosen = choose(worse_than(Suspicion::kNone));
    if (!chosen) chosen = choose(worse_than(Suspicion::kPast));
    if (!chosen && desperate) chosen = choose(placement::Avoid());
    return chosen;
  }

 private:
  using Machine = std::string;
  // Hosts in trouble.
  struct Tally {
    std::map<Machine, size_t> on_machine;
    size_t all = 0;
    size_t most_on_one = 1;
  };

  const Machine* machine_of(const HostId& host) const;
  void count(Tally& tally, const HostId& host, const Tally& beside) const;
  bool are_many(size_t all, size_t most_on_one) const;
  void forget_the_old(RealTime now);
  void find_storms(RealTime now);
  bool finds_slow_alone(const GatewayId& gateway, const Machine& machine,
                        const Tenant& tenant) const;

  const Roster& roster_;
  const placement::Fleet& fleet_;
  std::map<HostId, Accusations> hosts_;
  std::map<Machine, Accusations> machines_;
  std::map<Machine, std::map<GatewayId, Accusations>> slow_paths_;
  std::map<GuestId, std::map<HostId, RealTime>> accused_by_;

  RealTime assessed_at_;
  bool storm_for_all_ = false;
  std::set<Tenant> storm_for_;
  bool many_are_silent_ = false;
};

}  // namespace tercet::controller
