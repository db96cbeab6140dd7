// How a new sequencer comes by the log: it waits until enough seats are fenced, and then fetches
// the most advanced of their logs.
#pragma once

#include <optional>
#include <vector>

#include "protocol/sequencer/progress_tracker.h"

namespace tercet::protocol {

class Recovery {
 public:
  // The adopted entries go into `log`.
  Recovery(ProgressTracker& tracker, SequencerLog& log) : tracker_(tracker), log_(log) {}

  // Takes whatever step is due. True once the log holds every entry that was ever saved.
  bool advance(const Assignment& assignment, RealTime now);
  // False if the follower has no log to give after all, so that its session should be closed.
  [[nodiscard]] bool on_fetched(Slot slot, Fetched fetched, RealTime now);
  void on_session_closed(Slot slot);

  // What the seats' monotonic clocks make of the guest's clock, once the log is adopted.
  std::vector<VirtualTime> clock_readings(RealTime now) const;

 private:
  std::vector<LogStatus> statuses(const Assignment& assignment) const;
  bool may_adopt(const Assignment& assignment, RealTime now);
  void fetch_most_advanced();

  ProgressTracker& tracker_;
  SequencerLog& log_;
  std::optional<RealTime> adopt_at_;  // When to stop waiting for the remaining seats.
  std::optional<Slot> source_;        // Whose log is being adopted.
  bool fetched_ = false;
};

}  // namespace tercet::protocol
