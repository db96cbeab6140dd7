// JSON that makes a request as long as a real one: line items that the guest must parse and ignore.
#pragma once

#include <vector>

#include "common/base/bytes.h"
#include "lab/load/random.h"

namespace tercet::bench {

enum class BodyProfile {
  kWide,   // From 200 bytes to 48 KiB, most of them short.
  kFixed,  // 450 to 550 bytes.
  kLarge,  // 2 to 8 KiB.
  kBare,   // About 60 bytes: a currency, and no line items.
};

// Immutable, so threads share it.
class Bodies {
 public:
  Bodies(BodyProfile profile, uint64_t seed);

  BodyProfile profile() const { return profile_; }
  // Ends an object that `body` has begun, at a length drawn from the profile.
  void finish(Bytes& body, load::Random& random) const;

 private:
  size_t draw_length(load::Random& random) const;

  BodyProfile profile_;
  Bytes items_;                 // Objects, each followed by a comma,
  std::vector<size_t> starts_;  // and where each starts.
  Bytes prose_;
};

}  // namespace tercet::bench
