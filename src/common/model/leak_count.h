// What a guest's protocol::LeakMeter has counted since its epoch began, and where it stands.
#pragma once

#include <cstdint>

#include "common/base/fields.h"
#include "common/spec/leak_costs.h"

namespace tercet {

struct LeakCount {
  uint64_t tries_with_no_copy = 0;
  uint64_t tries_with_one_copy = 0;
  uint64_t tries_with_two_copies = 0;
  uint64_t half_bits = 0;
  Duration debt{};  // How long all charges, of earlier epochs too, will yet take to pay off.
  Rung rung = 0;    // The lowest that this debt allows.

  double bits() const { return static_cast<double>(half_bits) / 2; }
  double bits_owed() const { return to_seconds(debt) / to_seconds(time_to_pay_off(1)); }

  bool operator==(const LeakCount&) const = default;
  TERCET_FIELDS(tries_with_no_copy, tries_with_one_copy, tries_with_two_copies, half_bits, debt,
                rung)
};

}  // namespace tercet
