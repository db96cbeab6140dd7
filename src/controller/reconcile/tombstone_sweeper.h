// A host takes its own tombstones out of etcd, however long it was away. This takes out those of
// hosts that an operator has forgotten, which may never come back to do so.
#pragma once

#include "cluster/membership/mirror.h"
#include "common/runtime/lifetime.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

class TombstoneSweeper {
 public:
  TombstoneSweeper(const cluster::Context& context, const cluster::Mirror& mirror)
      : context_(context),
        mirror_(mirror),
        next_sweep_(context.loop.now() + timings::kTombstoneSweep) {}

  void tick();

 private:
  void sweep(const Store::Listing& listing);

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  RealTime next_sweep_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
