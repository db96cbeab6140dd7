#include "controller/recovery/kept_replicas.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/base/probe.h"
#include "controller/policy/evidence.h"
#include "controller/state/seal.h"

namespace tercet::controller {
namespace {

using namespace cluster;

bool is_placed_on(const Guest* guest, const HostId& host) {
  return guest && !guest->has_forgotten(host) &&
         std::ranges::count(guest->assignment().members(), host, &Member::host) > 0;
}

bool is_ahead(const KeptReplica& replica, const Guest& guest) {
  return !guest.record.lineage.continues(replica.lineage);
}

}  // namespace

KeptReplicas::KeptReplicas(const Context& context, const Mirror& mirror, ClusterState& state,
                           const LineageMemory& memory, const RecordedStops& stops)
    : context_(context), mirror_(mirror), state_(state), stops_(stops) {
  read_reports();
  // So that each is looked at once, even if no host keeps it any more.
  for (const auto& [id, guest] : state.guests()) {
    if (guest.record.suspended || stops.is_stopped(guest.record.spec, guest.record.lineage))
      kept_.try_emplace(id);
  }
  // Not by way of etcd, which would leave a moment in which the former seats serve.
  for (const auto& [id, lineage] : memory.recollection().lineages) {
    const Guest* guest = state.find(id);
    if (!guest || accounts_for(guest->record, lineage)) continue;
    remembered_[id][{memory.controller()}] = {.guest = id, .lineage = lineage};
  }
}

void KeptReplicas::follow(const Store::Item& item) {
  if (item.key.starts_with(keys::kStopped))
    kept_.try_emplace(keys::guest_of_replica_config(item.key));
}

void KeptReplicas::tick() {
  read_reports();
  read_memories();
  for (const auto& [id, remembered] : remembered_) kept_.try_emplace(id);
  for (const auto& [id, kept] : kept_) {
    if (const Guest* guest = state_.find(id)) review(*guest, kept);
  }
  std::erase_if(remembered_, [&](const auto& item) {
    const Guest* guest = state_.find(item.first);
    return !guest || !guest->record.suspended;
  });
  std::erase_if(kept_, [](const auto& item) { return item.second.empty(); });
}

void KeptReplicas::read_reports() {
  const std::vector<Store::Item> items = mirror_.under(keys::kKept);
  std::map<std::string, Store::Revision> current;
  for (const Store::Item& item : items) current[item.key] = item.modified;
  if (std::exchange(read_, current) == current) return;

  for (auto& [id, kept] : kept_) kept.clear();
  has_damaged_report_ = false;
  for (const Store::Item& item : items) {
    const HostId host{item.key.substr(keys::kKept.size())};
    const auto record = context_.read<KeptRecord>(item).if_sound();
    if (!record) {
      has_damaged_report_ = true;
      state_.ask_for_kept_report(host);
      continue;
    }
    for (const KeptReplica& replica : record->replicas) {
      if (!is_sealed(context_.seal_key, host, replica)) continue;
      kept_[replica.guest][host] = replica;
      if (vouched_.insert(host).second) state_.vouch_for(host);
    }
  }
}

// What was once remembered stays true, so nothing is taken back.
void KeptReplicas::read_memories() {
  std::erase_if(damaged_memories_,
                [&](const auto& each) { return mirror_.get(each.first).modified != each.second; });
  for (const Store::Item& item : mirror_.under(keys::kRemembered)) {
    if (std::exchange(memories_read_[item.key], item.modified) == item.modified) continue;
    const HostId controller{item.key.substr(keys::kRemembered.size())};
    const auto record = context_.read<KeptRecord>(item).if_sound();
    if (!record) {
      damaged_memories_[item.key] = item.modified;
      continue;
    }
    for (const KeptReplica& entry : record->replicas) {
      // A controller of an earlier release does not know what a rebuild has shown.
      const Guest* guest = state_.find(entry.guest);
      if (guest && accounts_for(guest->record, entry.lineage)) continue;
      remembered_[entry.guest][controller] = entry;
    }
  }
}

std::vector<std::string> KeptReplicas::who_is_ahead(const Guest& guest,
                                                    const std::map<GuestId, ByHost>& witnesses) {
  std::vector<std::string> ids;
  if (const auto found = witnesses.find(guest.id()); found != witnesses.end()) {
    for (const auto& [node, replica] : found->second) {
      if (is_ahead(replica, guest)) ids.push_back(node.value);
    }
  }
  return ids;
}

void KeptReplicas::review(const Guest& guest, const ByHost& kept) {
  const auto has_started = [](const auto& item) { return !item.second.lineage.is_fresh(); };
  Assignment assignment = guest.assignment();
  bool needs_epoch = false;
  if (assignment.fresh &&
      (std::ranges::any_of(kept, has_started) || !who_is_ahead(guest, remembered_).empty())) {
    TERCET_PROBE("controller: a fresh guest had started");
    assignment.fresh = false;
    needs_epoch = true;
  }
  Epoch highest = assignment.epoch;
  for (const auto& [host, replica] : kept) {
    highest = std::max(highest, replica.epoch);
    needs_epoch |= replica.epoch == assignment.epoch && is_placed_on(&guest, host) &&
                   obliged_.emplace(guest.id(), host).second;
  }
  if (needs_epoch || highest > assignment.epoch) {
    context_.log(fmt::format("{}: its hosts have seen more of it than etcd has", guest.name()));
    assignment.epoch = {highest.value + 1};
    assignment.forced = false;
    state_.reassign(guest.id(), std::move(assignment));
  }

  const bool ahead = stops_.is_stopped(guest.record.spec, guest.record.lineage) ||
                     !who_is_ahead(guest, kept_).empty() ||
                     !who_is_ahead(guest, remembered_).empty();
  if (ahead == guest.record.suspended) return;
  // The record that cannot be read may be the one for which it was suspended.
  if (!ahead && (has_damaged_report_ || !damaged_memories_.empty())) return;
  state_.set_suspended(guest.id(), ahead);
  if (!ahead) return;
  TERCET_PROBE("controller: suspended a guest");
  context_.log(fmt::format("{}: {}", guest.name(), explain_suspension(guest)));
}

std::vector<KeptReplica> KeptReplicas::on(const HostId& host) const {
  KeptRecord kept = context_.read<KeptRecord>(mirror_.get(keys::kKept + host.value))
                        .if_sound()
                        .value_or(KeptRecord{});
  std::erase_if(kept.replicas, [&](const auto& each) { return state_.is_set_aside(each.guest); });
  return kept.replicas;
}

bool KeptReplicas::has_unlisted_guest() const {
  return std::ranges::any_of(
      kept_, [&](const auto& item) { return !item.second.empty() && !state_.find(item.first); });
}

std::string KeptReplicas::explain_suspension(const Guest& guest) const {
  if (stops_.is_stopped(guest.record.spec, guest.record.lineage)) {
    return fmt::format(
        "etcd is older than its end: it was stopped or replaced under another copy of etcd. Run "
        "`tercet stop {0} --force`. Or `tercet recover {0} --force` serves whatever its hosts "
        "still have",
        guest.name());
  }
  const std::vector<std::string> hosts = who_is_ahead(guest, kept_);
  const std::string witness =
      hosts.empty()
          ? fmt::format("the memory of {}", fmt::join(who_is_ahead(guest, remembered_), ", "))
          : fmt::format("its replicas on {}", fmt::join(hosts, ", "));
  std::vector<std::string> seats;
  for (const Member& seat : guest.assignment().seats) seats.push_back(seat.host.value);
  return fmt::format(
      "etcd is older than {}: its seats moved, or its recovery was forced, under another copy of "
      "etcd. Put "
      "back etcd's data as it was when this guest last served. If that is lost, or other guests "
      "need the present copy, start whichever of {} are down and run `tercet recover {} --force`. "
      "That goes on from those former seats, which may lack acknowledged inputs",
      witness, fmt::join(seats, ", "), guest.name());
}

uint64_t KeptReplicas::most_forced_recoveries(GuestId guest) const {
  uint64_t most = stops_.forced_recoveries_at_stop(state_.find(guest)->record.spec).value_or(0);
  for (const auto* witnesses : {&kept_, &remembered_}) {
    const auto found = witnesses->find(guest);
    if (found == witnesses->end()) continue;
    for (const auto& [node, replica] : found->second) {
      most = std::max(most, replica.lineage.forced_recoveries);
    }
  }
  return most;
}

Outcome<> KeptReplicas::discard(GuestId id) {
  const Guest* guest = state_.find(id);
  if (guest && guest->record.suspended) {
    return refuse(Refusal::Kind::kConflict,
                  "these may be the newest replicas of {}: recover or stop it first",
                  guest->name());
  }
  bool any = false;
  for (const Store::Item& item : mirror_.under(keys::kKept)) {
    const HostId host{item.key.substr(keys::kKept.size())};
    const std::vector<KeptReplica> kept = on(host);
    const auto replica = std::ranges::find(kept, id, &KeptReplica::guest);
    if (replica == kept.end() || is_placed_on(guest, host)) continue;
    any = true;
    state_.write_tombstone(
        host, {.guest = id, .version = replica->version + 1, .lineage = replica->lineage});
  }
  if (any) return {};
  return refuse(Refusal::Kind::kNotFound,
                "no host keeps a spare replica with the id {}: see `tercet status`", id);
}

}  // namespace tercet::controller
