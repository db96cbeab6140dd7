// The bits that a sender will send, and when. It is drawn before the trial starts.
#pragma once

#include <algorithm>
#include <vector>

#include "lab/load/random.h"

namespace tercet::leak {

struct Schedule {
  RealTime start;
  Duration active;  // For how long the sender of a 1 interferes.
  Duration period;  // That and a rest, in which the interference dies down.
  std::vector<bool> bits;

  RealTime start_of(size_t symbol) const { return start + period * symbol; }
  RealTime end() const { return start_of(bits.size()); }
};

// As many ones as zeros.
inline std::vector<bool> draw_bits(size_t count, uint64_t seed) {
  std::vector<bool> bits(count);
  std::fill_n(bits.begin(), count / 2, true);
  std::shuffle(bits.begin(), bits.end(), load::Random(seed).engine());
  return bits;
}

}  // namespace tercet::leak
