// How far a guest's feed is behind, and why. See docs/feed.md.
#pragma once

#include <cstdint>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet {

struct FeedStatus {
  enum class State : uint8_t {
    kOff,
    kCurrent,    // No commit has waited for a second. The other members are then zero.
    kBehind,     // One has.
    kBeginning,  // The receiver has yet to take the first batch of a copy.
    kCopying,
    kDamaged,  // The store's file cannot be read.
  };

  State state = State::kOff;
  uint8_t backlog_percent = 0;
  uint32_t failures = 0;     // Of attempts, in a row.
  uint16_t last_status = 0;  // Of the last of those. Zero if it had no response.
  WallTime behind_since;     // The receiver may lack any commit from then on.
  uint64_t copied_keys = 0;
  uint64_t gaps = 0;  // Since the guest was deployed or restored. It is given in every state.

  bool operator==(const FeedStatus&) const = default;
  TERCET_FIELDS(state, backlog_percent, failures, last_status, behind_since, copied_keys, gaps)
};

}  // namespace tercet
