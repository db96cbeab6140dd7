#include "controller/reconcile/tombstone_sweeper.h"

#include "cluster/records/keys.h"

namespace tercet::controller {

using namespace cluster;

void TombstoneSweeper::tick() {
  if (context_.loop.now() < next_sweep_) return;
  next_sweep_ = context_.loop.now() + timings::kTombstoneSweep;
  context_.store.list(keys::kReplicaConfigs,
                      lifetime_.guard([this](const Result<Store::Listing>& listing) {
                        if (listing) sweep(*listing);
                      }));
}

// Whatever fails is left to the next sweep.
void TombstoneSweeper::sweep(const Store::Listing& listing) {
  for (const Store::Item& item : listing.items) {
    if (!keys::is_replica_config(item.key)) continue;
    if (mirror_.get(keys::kHosts + keys::host_of_replica_config(item.key)->value).value) continue;
    const auto record = context_.read<PlacementRecord>(item).if_sound();  // Or it stays.
    if (!record || !record->tombstone) continue;
    context_.store.commit({{{item.key, item.modified}}, {{item.key, std::nullopt}}},
                          [](const auto&) {});
  }
}

}  // namespace tercet::controller
