#include "controller/policy/health.h"

#include <algorithm>

#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

// A gateway that alone finds this many machines slow is more likely slow itself.
constexpr int kTooManyMachines = 3;

constexpr auto kIsEmpty = [](const auto& entry) { return entry.second.empty(); };

template <class Name>
void expire(std::map<Name, Accusations>& accused, RealTime before) {
  for (auto& [name, accusations] : accused) accusations.expire(before);
  std::erase_if(accused, kIsEmpty);
}

template <class Name>
bool is_accused(const std::map<Name, Accusations>& accused, const Name& name, const Tenant& tenant,
                RealTime since) {
  const auto found = accused.find(name);
  return found != accused.end() && found->second.hold_for(tenant, since);
}

// A gateway that does not have the guest's log calls hosts down for other reasons. And a report
// that asks for a swap is about to be out of date.
bool speaks_of_its_seats(const Guest& guest) {
  const GuestReport* report = guest.current_report();
  return report && !report->wants_swap && !guest.assignment().fresh &&
         !guest.is(GuestState::kRecovering) && !guest.is(GuestState::kDeposed);
}

}  // namespace

NodeStatus Health::status_of(const HostId& id) const { return heartbeats_(Role::kHost, id.value); }

NodeStatus Health::status_of(const GatewayId& id) const {
  return heartbeats_(Role::kGateway, id.value);
}

void Health::hear(const Guest& guest, RealTime now) {
  if (!speaks_of_its_seats(guest)) return;
  for (const Member& seat : guest.assignment().seats) {
    const ReplicaState state = guest.replica_on(seat.host).state;
    if (state != ReplicaState::kSlow && state != ReplicaState::kDown) continue;
    accuse(guest, seat.host, now);
    const Machine* machine = fleet_.machine_of(seat.host);
    if (state != ReplicaState::kSlow || !machine) continue;
    slow_paths_[*machine][guest.assignment().gateway].add(guest.tenant(), !is_restless(guest), now);
  }
}

// A machine that cannot build a learner may well be out of its gateway's reach. Its other hosts
// would look well from here, and be the emptiest.
void Health::hear_of_failed_build(const Guest& guest, const HostId& host, RealTime now) {
  accuse(guest, host, now);
  const Machine* machine = fleet_.machine_of(host);
  if (machine && !guest.assignment().fresh && fleet_.can_spare_a_machine()) {
    machines_[*machine].add(guest.tenant(), !is_restless(guest), now);
  }
}

void Health::accuse(const Guest& guest, const HostId& host, RealTime now) {
  accused_by_[guest.id()][host] = now;
  hosts_[host].add(guest.tenant(), !is_restless(guest), now);
}

void Health::assess(RealTime now) {
  forget_the_old(now);
  find_storms(now);
}

void Health::forget_the_old(RealTime now) {
  const RealTime forgotten = now - timings::kSuspicionMemory;
  expire(hosts_, forgotten);
  expire(machines_, forgotten);
  for (auto& [guest, hosts] : accused_by_) {
    std::erase_if(hosts, [&](const auto& entry) { return entry.second < forgotten; });
  }
  std::erase_if(accused_by_, kIsEmpty);
  for (auto& [machine, paths] : slow_paths_) expire(paths, now - timings::kGatewayBlameWindow);
  std::erase_if(slow_paths_, kIsEmpty);
}

// A tenant counts the hosts that it alone accuses on top of those that are confirmed.
void Health::find_storms(RealTime now) {
  const RealTime since = now - timings::kStormWindow;
  Tally confirmed, silent;
  std::map<Tenant, std::vector<const HostId*>> unconfirmed;
  for (const auto& [host, accusations] : hosts_) {
    const std::vector<const Tenant*> accusers = accusations.accusers(since);
    if (accusers.empty()) continue;
    if (status_of(host).overdue) count(silent, host, {});
    if (accusations.are_confirmed(since)) {
      count(confirmed, host, {});
    } else {
      for (const Tenant* tenant : accusers) unconfirmed[*tenant].push_back(&host);
    }
  }
  many_are_silent_ = are_many(silent);
  storm_for_all_ = are_many(confirmed);
  storm_for_.clear();
  for (const auto& [tenant, hosts] : unconfirmed) {
    Tally own{confirmed.all, confirmed.most_on_one};
    for (const HostId* host : hosts) count(own, *host, confirmed);
    if (are_many(own)) storm_for_.insert(tenant);
  }
}

void Health::count(Tally& tally, const HostId& host, const Tally& base) const {
  ++tally.all;
  const Machine* machine = fleet_.machine_of(host);
  if (!machine) return;
  const auto in_base = base.on_machine.find(*machine);
  const size_t there =
      ++tally.on_machine[*machine] + (in_base == base.on_machine.end() ? 0 : in_base->second);
  tally.most_on_one = std::max(tally.most_on_one, there);
}

// If the cluster can spare a machine, the hosts of the one that has most are a single fault.
bool Health::are_many(const Tally& tally) const {
  const size_t counted_as_one = fleet_.can_spare_a_machine() ? tally.most_on_one : 1;
  return tally.all - (counted_as_one - 1) > 2 + fleet_.members() / 16;
}

bool Health::is_confirmed_bad(const HostId& host, RealTime now) const {
  if (status_of(host).liveness == Liveness::kDown || is_silent(host)) return true;
  const auto found = hosts_.find(host);
  return found != hosts_.end() && found->second.are_confirmed(now - timings::kQuarantine);
}

Health::Suspicion Health::suspicion(placement::Place place, const Tenant& tenant,
                                    RealTime now) const {
  const placement::Fleet::Host& host = fleet_.host(place);
  const auto is_accused_within = [&](Duration age) {
    return is_accused(hosts_, host.id, tenant, now - age) ||
           (host.capacity && is_accused(machines_, host.capacity->machine, tenant, now - age));
  };
  if (!is_accused_within(timings::kSuspicionMemory)) return Suspicion::kNone;
  return is_accused_within(timings::kQuarantine) ? Suspicion::kPresent : Suspicion::kPast;
}

bool Health::is_storm(const Tenant& tenant) const {
  return storm_for_all_ || storm_for_.contains(tenant);
}

// Anybody's word will do that another gateway finds the machine slow too: it only hastens a move.
bool Health::is_gateways_fault(const Guest& guest, const HostId& slow_seat, RealTime now) const {
  const auto is_its_alone = [&](const auto& entry) {
    const auto& [machine, paths] = entry;
    return paths.size() == 1 && is_accused(paths, guest.assignment().gateway, guest.tenant(),
                                           now - timings::kGatewayBlameWindow);
  };
  const Machine* machine = fleet_.machine_of(slow_seat);
  const auto found = machine ? slow_paths_.find(*machine) : slow_paths_.end();
  if (found == slow_paths_.end() || !is_its_alone(*found)) return false;
  int machines = 0;
  return std::ranges::any_of(slow_paths_, [&](const auto& entry) {
    return is_its_alone(entry) && ++machines == kTooManyMachines;
  });
}

bool Health::is_restless(const Guest& guest) const {
  const auto found = accused_by_.find(guest.id());
  return found != accused_by_.end() && found->second.size() > guest.assignment().seats.size();
}

bool Health::is_available(const GatewayId& gateway) const {
  const NodeStatus status = status_of(gateway);
  return status.liveness == Liveness::kUp && !status.leaving;
}

bool Health::is_expected(const GatewayId& gateway) const {
  return status_of(gateway).liveness == Liveness::kUnknown;
}

bool Health::was_heard_after(const GatewayId& gateway, RealTime time) const {
  const RealTime heard_at = status_of(gateway).heard_at;
  return heard_at != RealTime() && heard_at > time;
}

bool Health::is_orphan(const Guest& guest) const {
  const NodeStatus status = status_of(guest.assignment().gateway);
  return status.liveness == Liveness::kDown ||
         status.incarnation != guest.assignment().gateway_incarnation;
}

// A gateway that stays knows what was saved, and can recover with less than a new one needs. So it
// is blamed only for hosts that have surely been alive all the while that it called them down.
bool Health::is_cut_off(const Guest& guest) const {
  const std::vector<Member>& seats = guest.assignment().seats;
  size_t missed = 0, dead = 0;
  for (const Member& seat : seats) {
    const Guest::ReplicaStatus replica = guest.replica_on(seat.host);
    if (replica.state != ReplicaState::kDown) continue;
    const NodeStatus host = status_of(seat.host);
    const RealTime both_since = std::max(replica.since, host.up_since + timings::kRecoveryGrace);
    const bool alive =
        host.liveness == Liveness::kUp && host.heard_at > both_since + timings::kMessageDelay;
    ++(alive ? missed : dead);
  }
  return missed > 0 && dead <= seats.size() / 2 && missed + dead > seats.size() / 2;
}

}  // namespace tercet::controller
