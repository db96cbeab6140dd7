#include "host/core/inventory.h"

#include <algorithm>
#include <limits>

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "host/core/disk_format.h"

namespace tercet::host {

Result<> Inventory::read_disk() {
  auto found =
      log_.open(disk_, [&](const auto& logs) { return check_disk_format(disk_, log_, logs); });
  TERCET_TRY(found);
  const auto guests = storage::SnapshotFile::list(disk_);
  TERCET_TRY(guests);
  TERCET_TRY(storage::SnapshotWriter::discard_all(disk_));
  for (const GuestId guest : *guests) {
    auto file = storage::SnapshotFile::open(disk_, guest, log_.key_of(guest));
    TERCET_TRY(file);
    const auto snapshots = std::make_shared<SnapshotStore>(loop_, disk_, guest, std::move(*file),
                                                           log_.key_of(guest), cold_cache_);
    snapshot_stores_[guest] = snapshots;
    find_or_add(guest);
  }
  for (auto& [guest, records] : *found) {
    Replica& replica = find_or_add(guest);
    replica.config = std::move(records.config);
    replica.notice = std::move(records.notice);
    replica.peers = std::move(records.peers);
    replica.log = std::move(records.log);
  }
  return {};
}

Inventory::Replica& Inventory::find_or_add(GuestId guest) {
  const auto [at, is_new] = replicas_.try_emplace(guest);
  Replica& replica = at->second;
  if (!is_new) return replica;
  std::erase_if(snapshot_stores_, [](const auto& item) { return item.second.expired(); });
  replica.log.emplace();
  replica.snapshots = snapshot_stores_[guest].lock();
  if (!replica.snapshots) {
    snapshot_stores_[guest] = replica.snapshots = std::make_shared<SnapshotStore>(
        loop_, disk_, guest, nullptr, log_.key_of(guest), cold_cache_);
  }
  return replica;
}

// Deleting.

std::vector<GuestId> Inventory::obey(const std::vector<Tombstone>& tombstones) {
  std::erase_if(erasures_, [&](const auto& item) {
    return std::ranges::count(tombstones, item.second.tombstone) == 0;
  });
  std::vector<GuestId> erased;
  for (const Tombstone& tombstone : tombstones) {
    const auto [at, is_new] = erasures_.try_emplace(tombstone.guest, Erasure{tombstone});
    if (!is_new) continue;
    const std::optional<ReplicaConfig>& config = find_or_add(tombstone.guest).config;
    if (config && !tombstone.ends(*config)) {
      TERCET_PROBE("host: ignored the tombstone of an earlier replica");
      continue;
    }
    at->second.has_snapshot = true;
    at->second.logged = erase(tombstone.guest, [this, tombstone] {
      const auto erasure = erasures_.find(tombstone.guest);
      if (erasure == erasures_.end() || erasure->second.tombstone != tombstone) return;
      erasure->second.has_snapshot = false;
      handler_.on_snapshot_erased();
    });
    erased.push_back(tombstone.guest);
  }
  return erased;
}

protocol::Ticket Inventory::erase(GuestId guest, Task on_snapshot_erased) {
  const auto done = [this, on_snapshot_erased](const Result<>& erased) {
    erased ? on_snapshot_erased() : handler_.on_disk_failure(erased.error());
  };
  replicas_.at(guest).snapshots->destroy_key();
  replicas_.extract(guest).mapped().snapshots->erase(lifetime_.guard(done));
  return log_.write_erasure(guest);
}

// Serving, or keeping.

bool Inventory::accept(const ReplicaConfig& config) {
  if (config.suspended) return false;
  Replica& replica = find_or_add(config.spec.id);
  if (replica.config && !config.follows(*replica.config)) {
    TERCET_PROBE("host: etcd is older than a replica");
    return false;
  }
  if (!std::exchange(replica.is_encrypted, true)) {
    replica.snapshots->encrypt(log_.encrypt(config.spec.id));
  }
  if (!replica.config || encode(*replica.config) != encode(config)) {
    replica.config = config;
    replica.config_written = log_.write_config(config);
  }
  return replica.accepted = true;
}

// A follower takes all that it starts with for durable.
std::optional<Inventory::Files> Inventory::take(GuestId guest) {
  Replica& replica = replicas_.at(guest);
  const bool was_running = replica.log_through != 0;
  if (was_running && (!log_.is_durable(replica.log_through) || replica.snapshots->is_busy())) {
    return std::nullopt;
  }
  return Files{*std::exchange(replica.log, std::nullopt), replica.snapshots};
}

void Inventory::keep(GuestId guest, std::optional<protocol::FollowerLog> log) {
  Replica& replica = replicas_.at(guest);
  replica.accepted = false;
  if (log) {
    replica.log = std::move(log);
    replica.log_from = 0;
    replica.log_through = log_.latest_ticket();
  }
  // It was given a seat, and never anything to put in it.
  if (replica.log->empty() && !replica.snapshots->reader() && !replica.snapshots->is_busy()) {
    erase(guest, [] {});
  }
}

std::vector<GuestId> Inventory::guests() const {
  std::vector<GuestId> guests;
  for (const auto& [guest, replica] : replicas_) guests.push_back(guest);
  return guests;
}

SnapshotStore* Inventory::snapshots_of(GuestId guest) const {
  const auto found = replicas_.find(guest);
  const bool has_one = found != replicas_.end() && found->second.snapshots->reader();
  return has_one ? found->second.snapshots.get() : nullptr;
}

ColdShelf* Inventory::cold_shelf_of(GuestId guest) const {
  const auto found = replicas_.find(guest);
  return found == replicas_.end() ? nullptr : &found->second.snapshots->cold();
}

protocol::Ticket Inventory::write_notice(GuestId guest, const SwapNotice& notice) {
  Replica& replica = replicas_.at(guest);
  replica.notice = notice;
  return replica.notice_written = log_.write_notice(guest, notice);
}

void Inventory::write_peers(GuestId guest, const std::vector<Member>& peers) {
  Replica& replica = replicas_.at(guest);
  if (std::exchange(replica.peers, peers) == peers) return;
  replica.peers_written = log_.write_peers(guest, peers);
}

std::vector<Member> Inventory::peers_of(GuestId guest) const {
  const auto found = replicas_.find(guest);
  return found == replicas_.end() ? std::vector<Member>() : found->second.peers;
}

bool Inventory::has_seat(GuestId guest, const HostId& host) const {
  const auto found = replicas_.find(guest);
  return found != replicas_.end() && found->second.config &&
         std::ranges::count(found->second.config->seats, host) > 0;
}

bool Inventory::needs_module(const std::string& hash) const {
  return std::ranges::any_of(replicas_, [&](const auto& item) {
    const Replica& replica = item.second;
    if (!replica.config) return false;
    const GuestSpec& spec = replica.config->spec;
    return std::ranges::count(modules_of(spec), hash) != 0 ||
           (spec.origin == hash && !replica.snapshots->reader());
  });
}

// A log may name a module that no config here does yet. It could then be any guest's.
std::vector<Member> Inventory::peers_with_module(const std::string& hash) const {
  const bool is_named = needs_module(hash);
  std::vector<Member> peers;
  for (const auto& [guest, replica] : replicas_) {
    if (!is_named ||
        (replica.config && std::ranges::count(modules_of(replica.config->spec), hash) != 0))
      std::ranges::copy(replica.peers, std::back_inserter(peers));
  }
  return peers;
}

// The log.

size_t Inventory::log_weight() const {
  size_t weight = 0;
  for (const auto& [guest, replica] : replicas_) weight += replica.log ? replica.log->weight() : 0;
  return weight;
}

protocol::Ticket Inventory::rewrite_logs(protocol::Ticket overdue) {
  auto oldest_needed = std::numeric_limits<protocol::Ticket>::max();
  for (auto& [guest, replica] : replicas_) {
    if (!replica.log) continue;
    if (replica.log_from < overdue) {
      TERCET_PROBE("host: rewrote a kept replica's log");
      replica.log_from = protocol::write_whole(
          *replica.log, [this, id = guest](const auto& record) { return log_.write(id, record); });
    }
    oldest_needed = std::min(oldest_needed, replica.log_from);
  }
  return oldest_needed;
}

void Inventory::rewrite_configs(protocol::Ticket first_retained) {
  for (auto& [guest, replica] : replicas_) {
    if (replica.config && replica.config_written < first_retained) {
      replica.config_written = log_.write_config(*replica.config);
    }
    if (replica.notice && replica.notice_written < first_retained) {
      replica.notice_written = log_.write_notice(guest, *replica.notice);
    }
    if (!replica.peers.empty() && replica.peers_written < first_retained) {
      replica.peers_written = log_.write_peers(guest, replica.peers);
    }
  }
}

InventoryReport Inventory::report() const {
  InventoryReport report;
  for (const auto& [guest, replica] : replicas_) {
    if (replica.accepted) continue;
    report.kept.push_back(replica.config ? KeptReplica::under(*replica.config)
                                         : KeptReplica{guest});
  }
  for (const auto& [guest, erasure] : erasures_) {
    if (erasure.has_snapshot || !log_.is_durable(erasure.logged)) continue;
    report.settled.push_back(erasure.tombstone);
  }
  return report;
}

std::map<GuestId, Bytes> Inventory::env_keys() const {
  std::map<GuestId, Bytes> keys;
  for (const auto& [guest, replica] : replicas_) {
    if (replica.config && !replica.config->spec.env_key.value.empty())
      keys[guest] = replica.config->spec.env_key.value;
  }
  return keys;
}

std::vector<ReplicaOnDisk> Inventory::holdings() const {
  std::vector<ReplicaOnDisk> holdings;
  for (const auto& [guest, replica] : replicas_) {
    if (replica.accepted || !replica.config) continue;
    const protocol::FollowerLog& log = *replica.log;
    ReplicaOnDisk& holding = holdings.emplace_back(ReplicaOnDisk{*replica.config, replica.notice});
    holding.whole = log.whole;
    if (log.empty()) continue;
    holding.last_epoch = log[log.last()].epoch;
    holding.last = log.last();
    for (Index index = log.first(); index <= log.last(); ++index) {
      if (log[index].upgrade.empty()) continue;
      holding.last_upgrade = decode<Upgrade>(log[index].upgrade).value_or(Upgrade{}).to.number;
    }
  }
  return holdings;
}

}  // namespace tercet::host
