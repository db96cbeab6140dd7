// A host takes its own tombstones out of etcd, however long it was away. This takes out those of
// hosts that an operator has forgotten, which may never come back to do so.
#pragma once

#include "common/runtime/lifetime.h"
#include "controller/core/ledger.h"

namespace tercet::controller {

class TombstoneSweeper {
 public:
  static constexpr Duration kPeriod = 1h;

  TombstoneSweeper(const cluster::Context& context, const Ledger& ledger)
      : context_(context), ledger_(ledger), next_sweep_(context.loop.now() + kPeriod) {}

  void tick();

 private:
  void sweep(const Store::Listing& listing);

  const cluster::Context& context_;
  const Ledger& ledger_;
  RealTime next_sweep_;
  Lifetime lifetime_;
};

}  // namespace tercet::controller
