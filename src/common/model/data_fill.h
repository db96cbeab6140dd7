// How much of its limits a guest uses.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet {

struct DataFill {
  uint8_t used_percent = 0;    // The free pages inside its store do not count.
  bool store_is_full = false;  // Only the reserve is left: see guest/files/store_reserve.h.

  bool operator==(const DataFill&) const = default;
  TERCET_FIELDS(used_percent, store_is_full)
};

// The payload of an OutputKind::kFill.
struct GuestFill {
  uint8_t keys_percent = 0;    // Of its room for idempotency keys.
  uint8_t memory_percent = 0;  // Of its --memory-mib.
  DataFill data;

  bool operator==(const GuestFill&) const = default;
  TERCET_FIELDS(keys_percent, memory_percent, data)
};

}  // namespace tercet
