// Tells the gateway how full a guest's keys, memory and files are, whenever that has changed.
#pragma once

#include <optional>

#include "guest/replica/emitter.h"

namespace tercet::replica {

class FillReporter {
 public:
  // All must outlive it.
  struct Dependencies {
    const Format& format;
    const Supervisor& supervisor;
    const KeyTable& keys;
    const Memories& memories;
    Emitter& emitter;
  };

  FillReporter(Dependencies with, std::optional<Output> last);

  void report(VirtualTime at);
  const std::optional<Output>& last() const { return last_; }

 private:
  Dependencies with_;
  std::optional<Output> last_;
  GuestFill last_fill_;  // Its payload, decoded.
};

}  // namespace tercet::replica
