#include "cluster/membership/host_agent.h"

#include <algorithm>

#include "cluster/membership/keys.h"

namespace tercet::cluster {

HostAgent::HostAgent(Context context, HostRecord self, SetReplicaConfigs set_replica_configs)
    : store_(context.loop, context.store, context.max_backoff),
      context_{context.loop,           context.network,     store_,
               std::move(context.log), context.max_backoff, std::move(context.on_rollback)},
      set_replica_configs_(std::move(set_replica_configs)),
      disk_id_key_(keys::disk_id({self.id})),
      mirror_(context_, keys::replica_configs({self.id}),
              [this](const std::vector<Store::Item>& changes) { follow(changes); }),
      publisher_(context_, {self.id}, mirror_),
      modules_(context_, [this](const std::string& module) { return needs(module); }),
      uplink_(context_, Uplink::identify(context_.loop, Role::kHost, keys::kHosts, self), mirror_,
              {.on_accept = [this] { store_.relax(); }, .on_behind = [this] { store_.relax(); }}) {}

void HostAgent::fetch_module(const std::string& hash, std::function<void(Bytes)> done) {
  modules_.fetch(hash, std::move(done));
}

bool HostAgent::ready() const { return mirror_.revision() != 0 && uplink_.accepted(); }

void HostAgent::follow(const std::vector<Store::Item>& changes) {
  for (const Store::Item& item : changes) {
    if (!keys::is_replica_config(item.key)) continue;
    placements_.erase(item.key);
    if (auto record = context_.read<PlacementRecord>(item)) placements_[item.key] = *record;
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

bool HostAgent::needs(const std::string& module) const {
  return std::ranges::any_of(placements_, [&](const auto& entry) {
    return entry.second.config &&
           std::ranges::count(modules_of(entry.second.config->spec), module) != 0;
  });
}

}  // namespace tercet::cluster
