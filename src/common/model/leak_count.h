// What a guest's protocol::LeakMeter has counted since its epoch began.
#pragma once

#include <cstdint>

#include "common/base/fields.h"

namespace tercet {

struct LeakCount {
  uint64_t tries_with_no_copy = 0;
  uint64_t tries_with_one_copy = 0;
  uint64_t tries_with_two_copies = 0;
  uint64_t half_bits = 0;
  uint64_t half_bits_owed = 0;

  double bits() const { return static_cast<double>(half_bits) / 2; }
  double bits_owed() const { return static_cast<double>(half_bits_owed) / 2; }

  bool operator==(const LeakCount&) const = default;
  TERCET_FIELDS(tries_with_no_copy, tries_with_one_copy, tries_with_two_copies, half_bits,
                half_bits_owed)
};

}  // namespace tercet
