#include "cluster/membership/host_agent.h"

#include <algorithm>

#include "cluster/membership/keys.h"

namespace tercet::cluster {

HostAgent::HostAgent(Context context, HostRecord self, SetResidencies set_residencies)
    : store_(context.loop, context.store, context.max_backoff),
      context_{context.loop,           context.network,     store_,
               std::move(context.log), context.max_backoff, std::move(context.on_rollback)},
      set_residencies_(std::move(set_residencies)),
      deed_key_(keys::deed({self.id})),
      mirror_(context_, keys::residencies({self.id}),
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
    if (!keys::is_residency(item.key)) continue;
    placements_.erase(item.key);
    if (auto record = context_.read<PlacementRecord>(item)) placements_[item.key] = *record;
  }
  std::vector<Residency> residencies;
  std::vector<Tombstone> tombstones;
  for (const auto& [key, placement] : placements_) {
    if (placement.residency) residencies.push_back(*placement.residency);
    if (placement.tombstone) tombstones.push_back(*placement.tombstone);
  }
  set_residencies_(std::move(residencies), std::move(tombstones));
  publisher_.reconcile();
}

bool HostAgent::needs(const std::string& module) const {
  return std::ranges::any_of(placements_, [&](const auto& entry) {
    return entry.second.residency && entry.second.residency->spec.module == module;
  });
}

}  // namespace tercet::cluster
