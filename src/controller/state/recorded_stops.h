// Which guests have been stopped, in records that outlast etcd. Hosts that were away during a stop
// still have the guest, and an old etcd or a rebuild would have them serve it again.
#pragma once

#include <optional>

#include "controller/state/cluster_state.h"
#include "controller/state/lasting_writer.h"

namespace tercet::controller {

class RecordedStops {
 public:
  RecordedStops(ClusterState& state, LastingWriter& lasting);

  // If the guest was stopped, how often its recovery had been forced by then. One more overrules
  // the stop.
  std::optional<uint64_t> forced_recoveries_at_stop(const GuestSpec& spec) const;
  bool is_stopped(const GuestSpec& spec, const Lineage& lineage) const {
    return forced_recoveries_at_stop(spec) >= lineage.forced_recoveries;
  }

  // It belongs in the transaction that removes the guest.
  void note_was_starting(const Tenant& tenant, GuestId guest);
  bool was_starting(const Tenant& tenant, GuestId guest) const;

 private:
  void record(const cluster::GuestRecord& guest);

  LastingWriter& lasting_;
};

}  // namespace tercet::controller
