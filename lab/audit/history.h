// Everything recorded about one guest, sorted by who said it, less what was later made void.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "common/base/replication.h"
#include "common/model/trace.h"
#include "lab/audit/timeline.h"

namespace tercet::audit {

using OutputName = std::pair<OutputKind, uint64_t>;
// Two copies are identical if these are.
using OutputCopy = std::tuple<OutputKind, uint64_t, int64_t, uint64_t>;

inline OutputName output_name(const trace::Produced& output) { return {output.kind, output.id}; }
inline OutputCopy output_copy(const trace::Produced& output) {
  return {output.kind, output.id, output.at.time_since_epoch().count(), output.payload_checksum};
}

// One replica's execution, between restarts and gaps in the trace.
struct ReplicaRun {
  struct Delivery : trace::Delivered {
    size_t outputs_before = 0;
  };
  struct Output : trace::Produced {
    WallTime when;
  };

  std::optional<Index> from;  // Of its checkpoint, if it was seen to start.
  std::vector<Delivery> deliveries;
  std::vector<Output> outputs;
};

struct HostHistory {
  struct Offer {
    VirtualTime from;
    Moment when;
  };

  std::vector<ReplicaRun> runs;
  // When each was first recorded. Void ones stay, for the gateway may have heard them.
  std::map<trace::EntryId, std::map<VirtualTime, Moment>> proposals;
  std::map<trace::EntryId, Moment> logged;
  std::multimap<trace::EntryId, Offer> offers;  // By what it had synced.
  absl::flat_hash_map<OutputCopy, Moment> produced;
};

// One unbroken trace of a gateway.
struct GatewayRun {
  struct Act {
    Moment when;
    trace::Event event;
  };
  std::vector<Act> acts;
};

struct Batch {
  struct Decision {
    VirtualTime time;
    size_t gateway_run = 0;
    Epoch epoch;
    size_t seating = 0;  // Which of that epoch's was in force.
    uint64_t event = 0;  // Its number. Unlike times, no two are alike.
    bool ahead = false;
  };

  std::optional<trace::Sealed> sealed;
  Moment sealed_when;
  uint64_t sealing_event = 0;
  bool saved = false;
  std::vector<Decision> decisions;
};

struct History {
  uint64_t events = 0;
  std::optional<Timing> timing;
  Epoch last_epoch;
  std::map<HostId, HostHistory> hosts;
  std::vector<GatewayRun> gateway_runs;
  std::map<trace::EntryId, Batch> batches;  // As the gateways tell of them.
  std::set<trace::EntryId> parked;          // As any host does.
  std::map<Epoch, std::vector<trace::Seated>> seatings;
  // Set aside, because only a deposed gateway and less than a quorum ever knew of their decisions.
  uint64_t doubtful_deliveries = 0;

  // How many logs, proposals or copies make a majority.
  size_t quorum() const { return timing && timing->rule == TimingRule::kNone ? 1 : kQuorum; }
  std::optional<Moment> sealed_when(trace::EntryId batch) const;
};

// `sources` must be in order of time.
History gather_history(GuestId guest, const std::vector<const trace::Trace*>& sources,
                       const Timeline& timeline);

}  // namespace tercet::audit
