#include "controller/core/health.h"

#include <algorithm>

namespace tercet::controller {
namespace {

constexpr Duration kSuspectFor = 60s;
constexpr Duration kPresentTrouble = 3s;
constexpr Duration kStormWindow = 500ms;
constexpr Duration kComplaintLife = 200ms;
constexpr int kTooManyMachines = 3;

// Of a map of Accusations.
void expire(auto& accused, RealTime before) {
  for (auto& [name, accusations] : accused) accusations.expire(before);
  std::erase_if(accused, [](const auto& entry) { return entry.second.empty(); });
}

bool hold_against(const auto& accused, const auto& name, const Tenant& tenant, RealTime since) {
  const auto found = accused.find(name);
  return found != accused.end() && found->second.hold_for(tenant, since);
}

}  // namespace

void Health::hear(const Guest& guest, RealTime now) {
  for (const Member& seat : guest.assignment().seats) {
    const ReplicaState state = guest.spell_of(seat.host).state;
    if (state == ReplicaState::kSlow || state == ReplicaState::kDown) accuse(guest, seat.host, now);
    const Machine* machine = state == ReplicaState::kSlow ? machine_of(seat.host) : nullptr;
    if (!machine) continue;
    slow_paths_[*machine][guest.assignment().gateway].add(guest.tenant(), !is_restless(guest), now);
  }
}

void Health::accuse(const Guest& guest, const HostId& host, RealTime now) {
  accused_by_[guest.id()][host] = now;
  hosts_[host].add(guest.tenant(), !is_restless(guest), now);
}

void Health::accuse_with_machine(const Guest& guest, const HostId& host, RealTime now) {
  accuse(guest, host, now);
  const Machine* machine = machine_of(host);
  if (machine && fleet_.can_spare_a_machine()) {
    machines_[*machine].add(guest.tenant(), !is_restless(guest), now);
  }
}

void Health::assess(RealTime now) {
  assessed_at_ = now;
  forget_the_old(now);
  find_storms(now);
}

void Health::forget_the_old(RealTime now) {
  const auto is_empty = [](const auto& entry) { return entry.second.empty(); };
  expire(hosts_, now - kSuspectFor);
  expire(machines_, now - kSuspectFor);
  for (auto& [machine, gateways] : slow_paths_) expire(gateways, now - kComplaintLife);
  std::erase_if(slow_paths_, is_empty);
  for (auto& [guest, hosts] : accused_by_) {
    std::erase_if(hosts, [&](const auto& entry) { return now - entry.second > kSuspectFor; });
  }
  std::erase_if(accused_by_, is_empty);
}

// A tenant counts the hosts that it alone accuses on top of those that are confirmed.
void Health::find_storms(RealTime now) {
  const RealTime since = now - kStormWindow;
  Tally confirmed, silent;
  std::map<Tenant, std::vector<const HostId*>> unconfirmed;
  for (const auto& [host, accusations] : hosts_) {
    if (accusations.are_confirmed(since)) {
      count(confirmed, host, {});
    } else {
      accusations.for_each_accuser(
          since, [&, id = &host](const Tenant& tenant) { unconfirmed[tenant].push_back(id); });
    }
    if (accusations.any(since) && roster_.is_overdue(Role::kHost, host.value)) {
      count(silent, host, {});
    }
  }
  many_are_silent_ = are_many(silent.all, silent.most_on_one);
  storm_for_all_ = are_many(confirmed.all, confirmed.most_on_one);
  storm_for_.clear();
  for (const auto& [tenant, hosts] : unconfirmed) {
    Tally own{.all = confirmed.all, .most_on_one = confirmed.most_on_one};
    for (const HostId* host : hosts) count(own, *host, confirmed);
    if (are_many(own.all, own.most_on_one)) storm_for_.insert(tenant);
  }
}

void Health::count(Tally& tally, const HostId& host, const Tally& beside) const {
  ++tally.all;
  const Machine* machine = machine_of(host);
  if (!machine) return;
  const auto others = beside.on_machine.find(*machine);
  const size_t there =
      ++tally.on_machine[*machine] + (others == beside.on_machine.end() ? 0 : others->second);
  tally.most_on_one = std::max(tally.most_on_one, there);
}

// If the cluster can spare a machine, the hosts of the one that has most are a single fault.
bool Health::are_many(size_t all, size_t most_on_one) const {
  const size_t faults = fleet_.can_spare_a_machine() ? all + 1 - most_on_one : all;
  return faults > 2 + fleet_.members() / 16;
}

Health::Suspicion Health::suspicion(placement::Place place, const Tenant& tenant,
                                    RealTime now) const {
  const placement::Fleet::Host& host = fleet_.host(place);
  const auto is_accused_within = [&](Duration age) {
    return hold_against(hosts_, host.id, tenant, now - age) ||
           (host.capacity && hold_against(machines_, host.capacity->machine, tenant, now - age));
  };
  if (!is_accused_within(kSuspectFor)) return Suspicion::kNone;
  return is_accused_within(kPresentTrouble) ? Suspicion::kPresent : Suspicion::kPast;
}

bool Health::is_confirmed_bad(const HostId& host, RealTime now) const {
  if (roster_.node(Role::kHost, host.value).liveness == Liveness::kDown || is_silent(host)) {
    return true;
  }
  const auto found = hosts_.find(host);
  return found != hosts_.end() && found->second.are_confirmed(now - kPresentTrouble);
}

bool Health::is_silent(const HostId& host) const {
  return !many_are_silent_ && roster_.is_overdue(Role::kHost, host.value);
}

bool Health::is_storm(const Tenant& tenant) const {
  return storm_for_all_ || storm_for_.contains(tenant);
}

bool Health::is_gateways_fault(const Guest& guest, const HostId& seat) const {
  const auto is_its_alone = [&](const Machine& machine) {
    return finds_slow_alone(guest.assignment().gateway, machine, guest.tenant());
  };
  const Machine* machine = machine_of(seat);
  if (!machine || !is_its_alone(*machine)) return false;
  int machines = 0;
  return std::ranges::any_of(slow_paths_, [&](const auto& entry) {
    return is_its_alone(entry.first) && ++machines == kTooManyMachines;
  });
}

bool Health::finds_slow_alone(const GatewayId& gateway, const Machine& machine,
                              const Tenant& tenant) const {
  const auto paths = slow_paths_.find(machine);
  const RealTime since = assessed_at_ - kComplaintLife;
  if (paths == slow_paths_.end() || !hold_against(paths->second, gateway, tenant, since)) {
    return false;
  }
  // Anybody's word will do here: it can only hasten a replacement.
  return paths->second.size() == 1;
}

bool Health::is_restless(const Guest& guest) const {
  const auto found = accused_by_.find(guest.id());
  return found != accused_by_.end() && found->second.size() > guest.assignment().seats.size();
}

const Health::Machine* Health::machine_of(const HostId& host) const {
  const auto place = fleet_.find(host);
  if (!place || !fleet_.host(*place).capacity) return nullptr;
  return &fleet_.host(*place).capacity->machine;
}

}  // namespace tercet::controller
