#include "cluster/membership/host_agent.h"

#include "cluster/membership/record_checks.h"
#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"

namespace tercet::cluster {

HostAgent::HostAgent(Context context, HostRecord self, SetReplicaConfigs set_replica_configs,
                     DiskReader disk, OnTransfers on_transfers)
    : context_(std::move(context)),
      set_replica_configs_(std::move(set_replica_configs)),
      disk_(std::move(disk)),
      disk_id_key_(keys::disk_id({self.id})),
      vouched_key_(keys::vouched({self.id})),
      env_keys_(
          context_.loop, [this](const EnvKeys& keys) { uplink_.send(keys); },
          std::exchange(disk_.env_keys, {})),
      mirror_(context_, keys::replica_configs({self.id}),
              [this](const std::vector<Store::Item>& changes) { follow(changes); }),
      publisher_(context_, {self.id}, mirror_),
      uplink_(context_, Uplink::identify(context_, Role::kHost, keys::kHosts, self), mirror_,
              {.on_want_holdings = std::bind_front(&HostAgent::answer, this),
               .on_want_chunk = std::bind_front(&HostAgent::send_chunk, this),
               .on_module_order = [this](const ModuleOrder& order) { modules_.on_order(order); },
               .on_transfers = [tell = std::move(on_transfers)](
                                   const TransferWeight& others) { tell(others.weight); },
               .on_env_keys =
                   [this](const EnvKeys& keys) {
                     if (const auto readable = env_keys_.on_message(keys); !readable.empty())
                       follow(readable);
                   }}) {}

bool HostAgent::ready() const { return mirror_.revision() != 0 && uplink_.accepted(); }

void HostAgent::follow(const std::vector<Store::Item>& changes) {
  for (const Store::Item& item : changes) {
    std::string key = item.key;
    if (key.ends_with(keys::kSpecSuffix)) key.resize(key.size() - keys::kSpecSuffix.size());
    if (keys::is_replica_config(key)) follow_placement(key);
  }
  std::vector<ReplicaConfig> configs;
  std::vector<Tombstone> tombstones;
  for (const auto& [key, placement] : placements_) {
    if (placement.config) configs.push_back(*placement.config);
    if (placement.tombstone) tombstones.push_back(*placement.tombstone);
  }
  set_replica_configs_(std::move(configs), std::move(tombstones));
  publisher_.reconcile();
}

void HostAgent::follow_placement(const std::string& key) {
  auto reading = context_.read<PlacementRecord>(mirror_.get(key));
  if (reading.is_damaged()) return;  // The replica goes on as it was.
  std::optional<PlacementRecord> record = std::move(reading).if_sound();
  if (record && record->config) {
    auto spec =
        spec_named(record->config->spec_checksum, mirror_.get(key + keys::kSpecSuffix).value);
    if (!spec) return;  // Until the watch brings it.
    if (const Result<> sound = check_runnable(*spec); !sound) {
      return context_.log(fmt::format("{} in etcd is ignored: {}", key, sound.error().message));
    }
    if (!env_keys_.decrypt(*spec, key)) return;
    const bool is_first_start = record->config->lineage.first_seats.empty();
    if (is_first_start && lacks_env_key(*spec)) return;  // See env_encryption.h.
    record->config->spec = std::move(*spec);
    record->config->format =
        std::max(record->config->spec.format, Format{record->config->log_format});
  } else {
    env_keys_.stop_asking(key);
    if (record && record->tombstone) env_keys_.forget(record->tombstone->guest);
  }
  placements_.erase(key);
  if (record) placements_.emplace(key, std::move(*record));
}

void HostAgent::answer(const WantHoldings& wanted) {
  auto holdings = disk_.holdings ? disk_.holdings() : std::nullopt;
  if (holdings) uplink_.send(Holdings{wanted.nonce, std::move(*holdings), disk_.modules()});
}

void HostAgent::send_chunk(const WantChunk& wanted) {
  disk_.shelf.read(wanted.module, uint64_t{wanted.number} * kChunkSize, kChunkSize,
                   lifetime_.guard([this, wanted](Bytes bytes) {
                     uplink_.send(Chunk{wanted.module, wanted.number, std::move(bytes)});
                   }));
}

}  // namespace tercet::cluster
