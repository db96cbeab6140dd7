// The bits that a sender will send, and when. It is drawn before the trial starts.
#pragma once

#include <vector>

#include "common/base/time.h"

namespace tercet::leak {

struct SymbolSchedule {
  RealTime start;
  Duration active;  // For how long the sender of a 1 interferes.
  Duration period;  // That and a rest, in which the interference dies down.
  std::vector<bool> bits;

  RealTime start_of(size_t symbol) const { return start + period * symbol; }
  RealTime end() const { return start_of(bits.size()); }
};

}  // namespace tercet::leak
