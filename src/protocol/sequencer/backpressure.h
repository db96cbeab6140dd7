// Whether a guest is given more than it or its hosts can take. It goes by the second-fastest
// replica, never by the slowest: a neighbour that could slow one host could otherwise signal
// through the refusals.
#pragma once

#include <optional>

#include "protocol/meters/overload.h"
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
  void observe(Index commit_index, RealTime now);
  // And this too, if at_present() is to be asked.
  void observe_backlog();

  // Whether a bound on what waits for the hosts has been passed.
  std::optional<Congestion> past_a_bound(RealTime now) const;
  // Likewise, but also for a shorter queue that has stood for a while, and for the guest's own
  // backlog. That follows every change at once, which a guest on a schedule must not see.
  std::optional<Congestion> at_present(RealTime now) const;
  bool quorum_is_behind(RealTime now) const;
  // The span of the entries that two hosts have saved, and have yet to finish running.
  Duration run_queue() const { return run_queue_; }

 private:
  bool is_computing() const;
  Index first_unfinished() const;
  bool log_is_full() const;

  const SequencerLog& log_;
  const ProgressTracker& tracker_;
  Index epoch_start_ = 0;
  Duration run_queue_{};
  Overload overload_;
  BacklogJudge backlog_;
};

}  // namespace tercet::protocol
