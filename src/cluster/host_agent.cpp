#include "cluster/host_agent.h"

#include <algorithm>

#include "cluster/keys.h"

namespace tercet::cluster {

HostAgent::HostAgent(Context context, HostRecord self, SetResidencies set_residencies)
    : store_(context.loop, context.store, context.max_backoff),
      context_{context.loop, context.network, store_, std::move(context.log)},
      set_residencies_(std::move(set_residencies)),
      deed_key_(keys::deed({self.id})),
      mirror_(context_, keys::residencies({self.id}),
              [this](const std::vector<Store::Item>& changes) { follow(changes); }),
      modules_(context_, [this](const std::string& module) { return needs(module); }),
      uplink_(context_, Uplink::identify(context_.loop, Role::kHost, keys::kHosts, self), mirror_,
              {.on_accept = [this] { store_.relax(); }, .on_behind = [this] { store_.relax(); }}) {}

void HostAgent::fetch_module(const std::string& hash, std::function<void(Bytes)> done) {
  modules_.fetch(hash, std::move(done));
}

bool HostAgent::ready() const { return mirror_.revision() != 0 && uplink_.accepted(); }

void HostAgent::follow(const std::vector<Store::Item>& changes) {
  for (const Store::Item& item : changes) {
    if (item.key == deed_key_) continue;
    if (item.value) {
      residencies_[item.key] = context_.read<Residency>(item);
    } else {
      residencies_.erase(item.key);
    }
  }
  std::vector<Residency> all;
  for (const auto& [key, residency] : residencies_) {
    // The host deletes what is left out, so a list with a hole in it is worse than none.
    if (!residency) return;
    all.push_back(*residency);
  }
  set_residencies_(all);
}

bool HostAgent::needs(const std::string& module) const {
  return std::ranges::any_of(residencies_, [&](const auto& entry) {
    return entry.second && entry.second->spec.module == module;
  });
}

}  // namespace tercet::cluster
