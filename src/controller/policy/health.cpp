#include "controller/policy/health.h"

#include <algorithm>
#include <span>

#include "common/base/replication.h"
#include "common/model/seat_change.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

// A gateway that alone finds this many machines slow is more likely slow itself.
constexpr int kTooManyMachines = 3;

// Of NodeLoad::misses. The first is a missed tick in 3 s, which is six times what a guest's default
// budget pays for.
constexpr double kStarved = 0.15;
constexpr double kPunctual = kStarved / 3;

// A node that is gone for good, or by its own doing, says nothing of how the others fare.
bool is_lost(const NodeStatus& node, RealTime now) {
  return node.hung_up || now - node.heard_at > timings::kLost;
}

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

bool are_of_several_tenants(const Health::Guests& guests) {
  return std::ranges::any_of(guests, [&](const auto& entry) {
    return entry.second.tenant() != guests.begin()->second.tenant();
  });
}

// Machines that are all equally busy leave no seat behind the others, and may strain no node. But
// their guests climb the ladder together. Each tenant has one vote, and where there are several it
// takes two.
bool are_most_guests_late(const Health::Guests& guests, bool has_several_tenants) {
  constexpr Rung kLate = 2;
  constexpr int kFewest = 8;
  std::map<Tenant, int> late_less_punctual;
  int late = 0;
  for (const auto& [id, guest] : guests) {
    if (!guest.is(GuestState::kServing) || !guest.record.spec.timing.is_scheduled()) continue;
    // A rung that only a debt holds tells of the past.
    const bool is_late = guest.report->rung >= std::max(kLate, guest.report->leak.value.rung + 1);
    late += is_late;
    late_less_punctual[guest.tenant()] += is_late ? 1 : -1;
  }
  const auto is_mostly_late = [](const auto& tenant) { return tenant.second > 0; };
  const ptrdiff_t votes = std::ranges::count_if(late_less_punctual, is_mostly_late);
  return late >= kFewest && 2 * votes > std::ssize(late_less_punctual) &&
         (votes > 1 || !has_several_tenants);
}

}  // namespace

NodeStatus Health::status_of(const HostId& id) const { return heartbeats_(Role::kHost, id.value); }

NodeStatus Health::status_of(const GatewayId& id) const {
  return heartbeats_(Role::kGateway, id.value);
}

void Health::note_misses(const Guest& guest, RealTime now) {
  const GuestReport* report = guest.current_report();
  if (!report) return;
  if (!guest.is(GuestState::kPaused) && !guest.is(GuestState::kRecovering)) {
    misses_.erase(guest.id());
    return;
  }
  Misses& misses = misses_[guest.id()];
  const uint64_t incarnation = guest.assignment().gateway_incarnation;
  if (misses.incarnation != incarnation) misses = {.incarnation = incarnation};
  misses.heard_at = now;
  for (const ReplicaReport& replica : report->replicas) {
    if (replica.state == ReplicaState::kVoting) misses.since.erase(replica.host);
    if (replica.state == ReplicaState::kDown) misses.since.try_emplace(replica.host, now);
  }
}

void Health::hear(const Guest& guest, RealTime now) {
  note_misses(guest, now);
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

void Health::hear_of_unreached(const GatewayId& gateway, const std::vector<HostId>& hosts,
                               RealTime now) {
  paths_.on_report(
      gateway, hosts, [this](const HostId& host) { return status_of(host); }, now);
}

// It looks at every guest, so a larger fleet is surveyed less often.
void Health::survey(const Guests& guests, RealTime now) {
  constexpr ptrdiff_t kGuestsPerTick = 512;
  if (now < next_survey_at_) return;
  next_survey_at_ = now + std::ssize(guests) / kGuestsPerTick * timings::kTick;
  has_several_tenants_ = are_of_several_tenants(guests);
  are_most_guests_late_ = are_most_guests_late(guests, has_several_tenants_);
}

void Health::assess(const Gateways& gateways, const Guests& guests, RealTime now) {
  forget_the_old(now);
  paths_.expire(now);
  survey(guests, now);
  storm_.observe(are_repairs_congested_ || are_most_guests_late_ ||
                     do_many_hosts_look_slow(has_several_tenants_, now) ||
                     do_many_gateways_look_slow(gateways, now),
                 now);
  find_alarmists(now);
  find_live_machines(gateways, now);
  spared_.clear();
  for (const auto& [id, record] : gateways) {
    if (is_stormy() && may_be_only_slow(id, record.machine, now)) spared_.insert(id);
  }
  find_starved(gateways, now);
}

void Health::forget_the_old(RealTime now) {
  const RealTime forgotten = now - timings::kSuspicionMemory;
  expire(hosts_, forgotten);
  expire(machines_, forgotten);
  std::erase_if(misses_, [&](const auto& entry) { return entry.second.heard_at < forgotten; });
  std::erase_if(cut_off_, [&](const auto& entry) {
    return now - entry.second.found_at > timings::kCutOffMemory;
  });
  for (auto& [guest, hosts] : accused_by_) {
    std::erase_if(
        hosts, [&](const auto& entry) { return entry.second < forgotten || is_down(entry.first); });
  }
  std::erase_if(accused_by_, kIsEmpty);
  for (auto& [machine, paths] : slow_paths_) expire(paths, now - timings::kGatewayBlameWindow);
  std::erase_if(slow_paths_, kIsEmpty);
}

// One tenant's word is not enough, not even for a storm of its own. It would make a few of its
// guests slow on purpose, and so keep a slow seat of another, whose slips one host then decides.
// It can strain the hosts of its own guests too. So all the hosts that it alone accuses are a
// single fault, unless there is no other tenant to harm.
bool Health::do_many_hosts_look_slow(bool has_several_tenants, RealTime now) const {
  const RealTime since = now - timings::kStormWindow;
  std::set<HostId> slow;
  std::map<Tenant, std::vector<HostId>> on_its_word;
  for (const auto& [host, accusations] : hosts_) {
    if (!accusations.any(since)) continue;
    const NodeStatus status = status_of(host);
    const bool confirmed = accusations.are_confirmed(since) || accusations.are_the_operators(since);
    const bool believed = confirmed || status.overdue || status.load.strained_at > since;
    if (!believed || is_lost(status, now)) continue;
    slow.insert(host);
    if (confirmed || !has_several_tenants) continue;
    for (const Tenant& tenant : accusations.accusers(since)) on_its_word[tenant].push_back(host);
  }
  const auto loudest = std::ranges::max_element(
      on_its_word, {}, [](const auto& entry) { return entry.second.size(); });
  if (loudest != on_its_word.end()) {
    for (const HostId& host : std::span(loudest->second).subspan(1)) slow.erase(host);
  }
  // If the cluster can spare a machine, the hosts of the one that has most are a single fault.
  size_t most_on_one = 1;
  std::map<Machine, size_t> on_machine;
  for (const HostId& host : slow) {
    const Machine* machine = fleet_.machine_of(host);
    if (machine && fleet_.can_spare_a_machine()) {
      most_on_one = std::max(most_on_one, ++on_machine[*machine]);
    }
  }
  return are_many(slow.size() - (most_on_one - 1), fleet_.members());
}

bool Health::do_many_gateways_look_slow(const Gateways& gateways, RealTime now) const {
  const size_t slow = std::ranges::count_if(gateways, [&](const auto& entry) {
    const NodeStatus status = status_of(entry.first);
    return !is_lost(status, now) && (status.overdue || status.liveness == Liveness::kDown ||
                                     status.load.strained_at > now - timings::kStormWindow);
  });
  return are_many(slow, gateways.size());
}

void Health::find_alarmists(RealTime now) {
  const RealTime since = now - timings::kStormWindow;
  alarmists_.clear();
  std::map<Tenant, size_t> accused;
  for (const auto& [host, accusations] : hosts_) {
    if (accusations.are_confirmed(since) || accusations.are_the_operators(since)) continue;
    for (const Tenant& tenant : accusations.accusers(since)) {
      if (are_many(++accused[tenant], fleet_.members())) alarmists_.insert(tenant);
    }
  }
}

// Only a storm asks. A process that dies on a live machine closes its link, so one that is merely
// silent there is most likely waiting for a core or for a lost packet.
void Health::find_live_machines(const Gateways& gateways, RealTime now) {
  live_machines_.clear();
  if (!is_stormy()) return;
  const auto note = [&](const Machine& machine, const NodeStatus& node) {
    if (now - node.heard_at < cluster::silence_limit(Role::kGateway))
      live_machines_.insert(machine);
  };
  for (const placement::Fleet::Host& host : fleet_.hosts()) {
    if (host.capacity) note(host.capacity->machine, status_of(host.id));
  }
  for (const auto& [id, record] : gateways) note(record.machine, status_of(id));
}

// Of a gateway that is down. One that is heard is only behind etcd, and the leader sends it what it
// needs. One that is silent is waited for, but not if the hosts beside it are silent too: some of
// its guests may then need a new replica as well.
bool Health::may_be_only_slow(const GatewayId& gateway, const Machine& machine,
                              RealTime now) const {
  const NodeStatus status = status_of(gateway);
  if (status.liveness != Liveness::kDown || status.hung_up) return false;
  const Duration silence = now - status.heard_at;
  if (live_machines_.contains(machine)) {
    return silence < (are_repairs_congested_ ? timings::kSilenceInCongestion
                                             : timings::kSilenceOnALiveMachine);
  }
  return !fleet_.has_hosts_on(machine) && silence < 2 * cluster::silence_limit(Role::kGateway);
}

// Most of the others must be punctual. And only a quarter are given up, or a guest that starves
// whichever gateway it is on would crowd everybody on to the last.
void Health::find_starved(const Gateways& gateways, RealTime now) {
  std::erase_if(starved_, [&](const auto& entry) {
    return now - entry.second.found_at > timings::kMoveRest ||
           status_of(entry.first).incarnation != entry.second.incarnation;
  });
  // Once most of the others miss ticks too, they need its help.
  const size_t as_bad = std::ranges::count_if(gateways, [&](const auto& each) {
    return !is_starved(each.first) && status_of(each.first).load.misses >= kStarved;
  });
  if (2 * as_bad + starved_.size() > gateways.size()) starved_.clear();
  if (!is_calm()) return;
  for (const auto& [id, record] : gateways) {
    if (starved_.size() > (gateways.size() - 1) / 4) return;
    const NodeStatus status = status_of(id);
    if (status.load.misses < kStarved || !record.tenant.empty()) continue;
    const size_t punctual = std::ranges::count_if(gateways, [&](const auto& other) {
      return is_available(other.first) && is_punctual(other.first);
    });
    if (2 * punctual >= gateways.size()) starved_.try_emplace(id, status.incarnation, now);
  }
}

bool Health::is_silent(const HostId& host) const {
  const NodeStatus status = status_of(host);
  return status.overdue && (!is_storm_raging() || status.liveness == Liveness::kDown);
}

bool Health::is_strained(const HostId& host, RealTime now) const {
  const NodeStatus status = status_of(host);
  if (is_lost(status, now)) return false;
  if (!status.overdue) return status.load.strained_at > now - timings::kStrainMemory;
  const Machine* machine = fleet_.machine_of(host);
  return machine && live_machines_.contains(*machine);
}

bool Health::is_confirmed_bad(const HostId& host, RealTime now) const {
  if (is_down(host) || is_silent(host) || has_hung_disk(host)) return true;
  const auto found = hosts_.find(host);
  return found != hosts_.end() && found->second.are_confirmed(now - timings::kQuarantine);
}

Health::Suspicion Health::suspicion(placement::Place place, const Tenant& tenant,
                                    RealTime now) const {
  const placement::Fleet::Host& host = fleet_.host(place);
  if (has_hung_disk(host.id)) return Suspicion::kHungDisk;
  const auto is_accused_within = [&](Duration age) {
    return is_accused(hosts_, host.id, tenant, now - age) ||
           (host.capacity && is_accused(machines_, host.capacity->machine, tenant, now - age));
  };
  if (!is_accused_within(timings::kSuspicionMemory)) return Suspicion::kNone;
  return is_accused_within(timings::kQuarantine) ? Suspicion::kPresent : Suspicion::kPast;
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

// A leader that is behind reads every heartbeat late. Fewer repairs would only leave it idle later.
bool Health::do_most_gateways_lag(const Gateways& gateways, RealTime now) const {
  int lagging_less_punctual = 0;
  for (const auto& [id, record] : gateways) {
    const NodeStatus status = status_of(id);
    if (is_lost(status, now)) continue;
    const Duration overdue_by = now - status.heard_at - cluster::heartbeat_period(Role::kGateway);
    const Duration lag = std::max(status.load.delay - status.unread_for, 0ns) +
                         std::max(overdue_by - status.unread_for, 0ns);
    lagging_less_punctual += lag > timings::kLag ? 1 : -1;
  }
  return lagging_less_punctual > 0;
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

bool Health::still_misses_ticks(const GatewayId& gateway, RealTime now) const {
  return status_of(gateway).load.missed_at > now - timings::kStillStarved;
}

bool Health::is_punctual(const GatewayId& gateway) const {
  return !is_starved(gateway) && status_of(gateway).load.misses < kPunctual;
}

bool Health::is_orphan(const Guest& guest) const {
  const NodeStatus status = status_of(guest.assignment().gateway);
  return (status.liveness == Liveness::kDown && !spared_.contains(guest.assignment().gateway)) ||
         status.incarnation != guest.assignment().gateway_incarnation;
}

std::optional<RealTime> Health::cut_off_at(const GatewayId& gateway) const {
  const auto found = cut_off_.find(gateway);
  const bool holds =
      found != cut_off_.end() && found->second.incarnation == status_of(gateway).incarnation;
  return holds ? std::optional(found->second.found_at) : std::nullopt;
}

std::vector<HostId> Health::hosts_tried_for(const Guest& guest) const {
  std::vector<HostId> hosts = guest.assignment().seat_hosts();
  if (const auto found = misses_.find(guest.id()); found != misses_.end()) {
    for (const auto& [host, since] : found->second.since) hosts.push_back(host);
  }
  return hosts;
}

bool Health::was_alive_at(const HostId& host, RealTime time) const {
  const NodeStatus status = status_of(host);
  return status.liveness == Liveness::kUp && status.up_since < time &&
         status.heard_at > time + timings::kMessageDelay;
}

// One broken host is not enough. And two seats must vote, or a new gateway might not get the log.
bool Health::is_kept_from_new_hosts(const Guest& guest, RealTime now) const {
  const Assignment& assignment = guest.assignment();
  const auto found = misses_.find(guest.id());
  if (found == misses_.end() || found->second.incarnation != assignment.gateway_incarnation) {
    return false;
  }
  const size_t voting = std::ranges::count_if(assignment.seats, [&](const Member& seat) {
    return guest.replica_on(seat.host).state == ReplicaState::kVoting;
  });
  const bool is_stuck = assignment.fresh ? guest.is(GuestState::kRecovering)
                                         : guest.is(GuestState::kPaused) && voting == kQuorum;
  // A replica that is being built has been reached, and must not be thrown back.
  const auto is_down = [](const ReplicaReport& each) { return each.state == ReplicaState::kDown; };
  if (!is_stuck || std::ranges::none_of(guest.report->replicas, is_down) ||
      (assignment.learner && !is_down(guest.report->replicas.back()))) {
    return false;
  }
  size_t missed = 0;
  RealTime first = now;
  for (const auto& [host, since] : found->second.since) {
    if (!was_alive_at(host, since)) continue;
    ++missed;
    first = std::min(first, since);
  }
  return missed > 1 && now - first >= timings::kRecoveryGrace;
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
  const size_t tolerated = tolerated_losses(seats.size());
  return missed > 0 && dead <= tolerated && missed + dead > tolerated;
}

}  // namespace tercet::controller
