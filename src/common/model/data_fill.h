// How much of its --data-mib a guest uses, as its status shows it.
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

}  // namespace tercet
