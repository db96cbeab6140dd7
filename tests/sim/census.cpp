#include "sim/census.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/base/probe.h"
#include "sim/describe.h"

namespace tercet::sim {

using cluster::GuestRecord;

namespace {

// The members that have a replica which is not cut off.
std::vector<HostId> running_on(const Assignment& assignment) {
  std::vector<HostId> hosts = members_of(assignment);
  for (const Member& seat : assignment.seats) {
    if (seat.is_vacated()) std::erase(hosts, seat.host);
  }
  for (const HostId& gone : assignment.forgotten) std::erase(hosts, gone);
  return hosts;
}

bool is_swapped_for(const Assignment& assignment, const HostId& one, const HostId& other) {
  return assignment.learner && assignment.learner->member.host == one &&
         assignment.learner->replaces == other;
}

GuestRecord read_guest(const Etcd& etcd, const Store::Item& item) {
  GuestRecord record = cluster::parse_record<GuestRecord>(*item.value).value();
  const std::string name = item.key.substr(cluster::keys::kGuests.size());
  const Store::Item spec = etcd.list(cluster::keys::kSpecs + name).items.at(0);
  record.spec = cluster::spec_named(record.spec_checksum, spec.value).value();
  return record;
}

}  // namespace

std::vector<HostId> members_of(const Assignment& assignment) {
  std::vector<HostId> members;
  for (const Member& seat : assignment.seats) members.push_back(seat.host);
  if (assignment.learner) members.push_back(assignment.learner->member.host);
  if (assignment.standby) members.push_back(assignment.standby->member.host);
  if (assignment.reserve) members.push_back(assignment.reserve->member.host);
  return members;
}

Census::Census(World& world, const Narration& narration, Fleet& fleet)
    : etcd_(world.etcd), narration_(narration), fleet_(fleet) {
  world.etcd.on_revision = std::bind_front(&Census::follow, this);
}

const GuestRecord* Census::find(GuestId guest) const {
  const auto found = guests_.find(guest);
  return found == guests_.end() ? nullptr : &found->second;
}

void Census::follow(const std::vector<Store::Item>& changes) {
  bool changed = false;
  for (const Store::Item& item : changes) {
    if (item.key.starts_with(cluster::keys::kHosts)) count_machines();
    if (!item.key.starts_with(cluster::keys::kGuests)) continue;
    changed = true;
    std::optional<GuestRecord> record;
    if (item.value) record = read_guest(etcd_, item);

    if (const auto old = ids_.extract(item.key);
        old && (!record || record->spec.id != old.mapped())) {
      narration_.say("etcd: guest {} is stopped", old.mapped());
      on_members(old.mapped(), members_of(guests_.at(old.mapped()).assignment), {});
      guests_.erase(old.mapped());
      stopped_.insert(old.mapped());
    }
    if (!record) continue;
    const GuestId guest = ids_[item.key] = record->spec.id;
    if (narration_.tracing()) {
      narration_.say("etcd: guest {} {}", guest, describe(record->assignment));
    }
    const std::string& seed = seeds_.try_emplace(guest, record->spec.seed).first->second;
    if (stopped_.contains(guest) || seed != record->spec.seed) {
      narration_.violation("guest id {} is used again", guest);
    }
    const auto before = guests_.extract(guest);
    guests_[guest] = *record;
    on_members(guest, before ? members_of(before.mapped().assignment) : Hosts(),
               members_of(record->assignment));
    if (missing_.erase(guest) == 0) {
      if (before) check_change(before.mapped(), *record);
    } else if (record->assignment.epoch <= before.mapped().assignment.epoch) {
      narration_.violation("guest {} is rebuilt in an epoch that a gateway may have", guest);
    }
  }
  if (changed) check_placement();
}

void Census::recount() {
  ids_.clear();
  guests_.clear();
  stopped_.clear();
  for (const Store::Item& item : etcd_.list(cluster::keys::kGuests).items) {
    const GuestRecord record = read_guest(etcd_, item);
    guests_[ids_[item.key] = record.spec.id] = record;
  }
}

void Census::lose_etcd() {
  for (const auto& [guest, record] : guests_) missing_.insert(guest);
}

void Census::count_machines() {
  std::set<std::string> labels;
  for (const Store::Item& item : etcd_.list(cluster::keys::kHosts).items) {
    labels.insert(cluster::parse_record<cluster::HostRecord>(*item.value).value().machine);
  }
  machines_ = labels.size();
  for (const auto& [guest, record] : guests_) {
    if (machines_ < 3) crowded_.insert(guest);
  }
}

void Census::check_spread(const GuestRecord& record) {
  const GuestId guest = record.spec.id;
  std::set<std::string> labels;
  for (const Member& seat : record.assignment.seats) {
    // A forgotten seat holds no replica, so it is on no machine until it is reinstated.
    const bool forgotten = std::ranges::count(record.assignment.forgotten, seat.host) > 0;
    labels.insert(forgotten ? seat.host.value : fleet_.named(seat.host.value).label);
  }
  if (machines_ < 3) {
    crowded_.insert(guest);
  } else if (labels.size() < record.assignment.seats.size() && !crowded_.contains(guest)) {
    narration_.violation("the seats of guest {} are on {} machines", guest, labels.size());
  } else if (labels.size() == record.assignment.seats.size() && !record.assignment.extra()) {
    crowded_.erase(guest);
  }
}

void Census::check_change(const GuestRecord& before, const GuestRecord& after) {
  const Assignment& from = before.assignment;
  const Assignment& to = after.assignment;
  const GuestId guest = after.spec.id;
  const bool moved =
      to.gateway != from.gateway || to.gateway_incarnation != from.gateway_incarnation;
  if (to.epoch < from.epoch || (moved && to.epoch == from.epoch)) {
    narration_.violation("guest {} changed gateways without a new epoch", guest);
  }
  if (from.fresh) return;
  if (to.fresh) narration_.violation("guest {} became fresh again", guest);

  for (const Member& seat : to.seats) {
    if (std::ranges::count(from.seats, seat.host, &Member::host) > 0) continue;
    if (!from.extra() || from.extra()->member.host != seat.host) {
      narration_.violation("{} got a seat of guest {} without being built", seat.host, guest);
    }
  }
  if (from.seat_hosts() != to.seat_hosts() || from.zone_mates != to.zone_mates) on_swap(after);
}

void Census::check_placement() {
  std::map<std::pair<HostId, HostId>, GuestId> pairs;
  std::map<HostId, uint32_t> replicas;
  for (const auto& [guest, record] : guests_) {
    if (missing_.contains(guest)) continue;
    check_spread(record);
    std::vector<HostId> members = members_of(record.assignment);
    for (const Member& seat : record.assignment.seats) {
      if (!seat.is_vacated()) continue;
      // A forgotten host has no address that its seat could be given back.
      const bool is_forgotten = std::ranges::count(record.assignment.forgotten, seat.host) > 0;
      const bool has_learner =
          record.assignment.learner && record.assignment.learner->replaces == seat.host;
      if (!has_learner && !is_forgotten) {
        narration_.violation("guest {} has vacated {} with no learner for it", guest, seat.host);
      }
      std::erase(members, seat.host);
    }
    // A forgotten seat is only a name: its host holds no replica, even if it has come back.
    for (const HostId& gone : record.assignment.forgotten) std::erase(members, gone);
    for (const HostId& one : members) {
      if (std::ranges::count(members, one) > 1 || ++replicas[one] > fleet_.plan().slots) {
        narration_.violation("{} has a replica too many", one);
      }
      for (const HostId& other : members) {
        if (one >= other || pairs.try_emplace({one, other}, guest).second) continue;
        narration_.violation("guests {} and {} share both {} and {}", pairs[{one, other}], guest,
                             one, other);
      }
    }
  }
}

controller::GuestYields Census::yields_of(const GuestRecord& record) const {
  const Assignment& own = record.assignment;
  const auto has = [&](const HostId& host, const auto& condition) {
    return std::ranges::any_of(guests_, [&](const auto& entry) {
      return entry.first != record.spec.id && condition(entry.second) &&
             std::ranges::count(running_on(entry.second.assignment), host) != 0;
    });
  };
  const auto has_tenant = [&](const HostId& host, const std::string& tenant) {
    return !tenant.empty() &&
           has(host, [&](const GuestRecord& other) { return other.spec.tenant == tenant; });
  };
  const auto shares_gateway = [&](const GuestRecord& other) {
    return other.spec.tenant != record.spec.tenant && other.assignment.gateway == own.gateway;
  };
  controller::GuestYields yields;
  std::set<std::string> covering;
  for (const HostId& one : running_on(own)) {
    if (has_tenant(one, record.spec.tenant)) yields.meets_own_on.push_back(one);
    if (has(one, shares_gateway)) yields.shares_gateway_on.push_back(one);
    for (const HostId& other : running_on(own)) {
      if (one == other || is_swapped_for(own, one, other) || is_swapped_for(own, other, one))
        continue;
      for (const auto& [guest, each] : guests_) {
        const std::string& tenant = each.spec.tenant;
        if (tenant != record.spec.tenant && has_tenant(one, tenant) && has_tenant(other, tenant)) {
          covering.insert(tenant);
        }
      }
    }
  }
  yields.covered_by.assign(covering.begin(), covering.end());
  return yields;
}

void Census::check_yields() {
  const auto is_the_operators = [](const auto& entry) { return entry.second.spec.tenant.empty(); };
  if (std::ranges::all_of(guests_, is_the_operators) || !fleet_.leader()) return;
  const auto status = fleet_.leader()->controller()->controller().status();
  const auto is_as_in_etcd = [&](const controller::GuestStatus& guest) {
    return find(guest.spec.id) && find(guest.spec.id)->assignment == guest.assignment;
  };
  if (!status || status->guests.size() != guests_.size() ||
      !std::ranges::all_of(status->guests, is_as_in_etcd)) {
    return;
  }
  for (const controller::GuestStatus& guest : status->guests) {
    const controller::GuestYields truth = yields_of(*find(guest.spec.id));
    if (!truth.meets_own_on.empty()) TERCET_PROBE("census: a tenant's guests met");
    if (!truth.covered_by.empty()) TERCET_PROBE("census: a guest was covered");
    if (!truth.shares_gateway_on.empty()) TERCET_PROBE("census: tenants shared a gateway");
    // The status names a fourth seat last, wherever etcd has it.
    if (guest.yields.covered_by != truth.covered_by ||
        !std::ranges::is_permutation(guest.yields.meets_own_on, truth.meets_own_on) ||
        !std::ranges::is_permutation(guest.yields.shares_gateway_on, truth.shares_gateway_on)) {
      narration_.violation("the leader misreports the yields of guest {}", guest.spec.id);
    }
  }
}

}  // namespace tercet::sim
