// Whether the log that waits for a guest's hosts has passed a bound. It goes by the second-fastest
// replica, never by the slowest: a neighbour that could slow one host could otherwise signal
// through the refusals. Admission keeps an overload far from these bounds.
#pragma once

#include <optional>

#include "protocol/replication/progress_tracker.h"
#include "protocol/schedule/congestion.h"

namespace tercet::protocol {

// For the operator.
ByteView explain(Congestion congestion);

class Backpressure {
 public:
  Backpressure(const SequencerLog& log, const ProgressTracker& tracker)
      : log_(log), tracker_(tracker) {}

  // Earlier entries were adopted, so how long they have waited says nothing of the hosts.
  void begin_epoch(Index first_entry) { epoch_start_ = first_entry; }
  // Call it whenever a replica has reported.
  void observe(Index commit_index);
  // Tells `admission` how the seat that has just reported stands.
  void pass_on(Slot slot, Admission& admission, VirtualTime now) const;

  // Whether a bound on what waits for the hosts has been passed.
  std::optional<Congestion> past_a_bound(RealTime now) const;
  bool quorum_is_behind(RealTime now) const;

 private:
  bool is_computing() const;
  Index first_unfinished() const;
  bool log_is_full() const;

  const SequencerLog& log_;
  const ProgressTracker& tracker_;
  Index epoch_start_ = 0;
  Duration run_queue_{};  // The span of the entries that two hosts have saved, and not yet run.
};

}  // namespace tercet::protocol
