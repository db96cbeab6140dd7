// How many ordinary idempotency keys a guest may have beside those with replies, and where.
//
// --key-history is the room that placement counts from the start. A guest with the default or more
// may grow to kUsualKeyRoom. When its memory for keys is nearly full, it begins to move the oldest
// to disk, and placement counts that disk from then on. See guest/keys/cold_keys.h.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/spec/spec.h"

namespace tercet {

// A day at 1,000 a second fills 86% of it. From 90% on, a gateway gives such keys no 202.
constexpr uint32_t kUsualKeyRoom = 100'000'000;
constexpr uint32_t kMaxKeyHistory = 5 * kUsualKeyRoom;
constexpr uint32_t kMaxKeyHistoryInMemory = 50'000'000;

// A state of format 5 has only --key-history itself.
constexpr uint32_t key_room(uint32_t key_history) {
  return key_history < GuestSpec::kUsualKeyHistory ? key_history
                                                   : std::max(key_history, kUsualKeyRoom);
}

constexpr bool starts_with_keys_on_disk(uint32_t key_history) {
  return key_history > kMaxKeyHistoryInMemory;
}

inline bool may_keep_keys_on_disk(const GuestSpec& spec) {
  return spec.key_history >= GuestSpec::kUsualKeyHistory || spec.keys_in_memory.value > 0;
}

constexpr uint32_t key_history_in_memory(uint32_t key_history) {
  return std::min(key_history, kMaxKeyHistoryInMemory);
}

}  // namespace tercet
