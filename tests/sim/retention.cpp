#include "sim/retention.h"

#include <algorithm>

#include "cluster/records/keys.h"

namespace tercet::sim {

using namespace cluster;

Retention::Retention(World& world, const Narration& narration, Fleet& fleet, Census& census)
    : etcd_(world.etcd), narration_(narration), fleet_(fleet), census_(census) {
  census.on_members = [this](GuestId guest, const auto& before, const auto& after) {
    for (const HostId& host : before) released.emplace(guest, host);
    for (const HostId& host : after) released.erase({guest, host});
  };
  for (Machine* host : fleet.with_role(Role::kHost)) {
    host->disk.on_remove = [this, host](const std::string& file) { check_removal(*host, file); };
  }
}

// A member may remove its snapshot too, when its gateway has it start over from genesis.
void Retention::check_removal(const Machine& host, const std::string& file) const {
  const std::string_view prefix = "snapshot-";
  if (!file.starts_with(prefix)) return;
  const GuestId guest{std::stoull(file.substr(prefix.size()), nullptr, 16)};
  const GuestRecord* record = census_.find(guest);
  const HostId id{host.name};
  if (record && std::ranges::count(members_of(record->assignment), id) > 0) return;
  if (released.contains({guest, id}) || discarded_.contains(guest)) return;
  narration_.violation("{} deleted its snapshot of guest {} without the word", host.name, guest);
}

void Retention::discard(GuestId guest) {
  Machine* leader = fleet_.leader();
  if (!leader) return;
  discarded_.insert(guest);
  leader->controller()->controller().discard(guest, [](const auto&) {});
}

std::set<GuestId> Retention::kept(const std::function<bool(const Machine&)>& is_expected) {
  std::set<GuestId> guests;
  for (const Store::Item& item : etcd_.list(keys::kKept).items) {
    if (!is_expected(fleet_.named(item.key.substr(keys::kKept.size())))) continue;
    const KeptRecord record = parse_record<KeptRecord>(*item.value).value();
    for (const KeptReplica& replica : record.replicas) guests.insert(replica.guest);
  }
  return guests;
}

bool Retention::is_settled() {
  const auto is_tombstone = [](const Store::Item& item) {
    return keys::is_replica_config(item.key) &&
           parse_record<PlacementRecord>(*item.value)->tombstone;
  };
  const auto keeps = [](const Machine* host) {
    return host->node && host->host()->host().counters().kept_replicas > 0;
  };
  return etcd_.list(keys::kKept).items.empty() &&
         std::ranges::none_of(etcd_.list(keys::kReplicaConfigs).items, is_tombstone) &&
         std::ranges::none_of(fleet_.with_role(Role::kHost), keeps);
}

}  // namespace tercet::sim
