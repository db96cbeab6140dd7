// When a guest takes no more inputs. It goes by the second-fastest replica, never by the slowest:
// a neighbour that could slow one host could otherwise signal through the refusals.
#pragma once

#include <optional>

#include "protocol/sequencer/overload.h"
#include "protocol/sequencer/progress_tracker.h"

namespace tercet::protocol {

class Backpressure {
 public:
  Backpressure(const SequencerLog& log, const ProgressTracker& tracker)
      : log_(log), tracker_(tracker) {}

  // Earlier entries were adopted, so how long they have waited says nothing of the hosts.
  void begin_epoch(Index first_entry) { epoch_start_ = first_entry; }
  // Call it whenever a replica has reported.
  void observe(Index commit_index, RealTime now);

  // Why no new input should be taken just now, if none should.
  std::optional<ByteView> reason_to_refuse(RealTime now) const;
  bool quorum_is_behind(RealTime now) const;

 private:
  const SequencerLog& log_;
  const ProgressTracker& tracker_;
  Index epoch_start_ = 0;
  Overload overload_;
};

}  // namespace tercet::protocol
