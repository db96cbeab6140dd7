// Tells the gateway how full a guest's keys, memory and files are, what it is waiting for and
// what it has dropped, whenever that has changed.
#pragma once

#include <optional>

#include "guest/replica/emitter.h"

namespace tercet::replica {

class FillReporter {
 public:
  // All must outlive it.
  struct Dependencies {
    const Supervisor& supervisor;
    const KeyTable& keys;
    const Memories& memories;
    Emitter& emitter;
  };

  FillReporter(Dependencies with, std::optional<Output> last);

  // `more` is added to what has been dropped.
  void report(VirtualTime at, DroppedWork more = {});
  void report_feed(VirtualTime at, const FeedStatus& feed);
  const FeedStatus& last_feed() const { return last_fill_.feed; }
  const std::optional<Output>& last() const { return last_; }

 private:
  void emit(VirtualTime at, const GuestFill& fill);

  Dependencies with_;
  std::optional<Output> last_;
  GuestFill last_fill_;  // Its payload, decoded.
};

}  // namespace tercet::replica
