// A replica's notice that its guest has been computing for long, without a look for input.
//
// Notices come after 8, 16, 32 and 64 ms of such work, and then after each further 64, by the
// guest's own clock. So they follow from its program and its inputs, and tell nothing of any host.
#pragma once

#include <algorithm>

#include "common/exchange/exchange.h"

namespace tercet {

struct LongWork {
  static constexpr Duration kFirstNotice = 8ms;
  static constexpr Duration kLongestGap = 64ms;

  Duration so_far{};

  // How long the work will have lasted at its next notice.
  Duration next_notice() const {
    Duration next = std::max(kFirstNotice, so_far / kLongestGap * kLongestGap);
    while (next <= so_far) next += std::min(next, kLongestGap);
    return next;
  }
  Duration until_next_notice() const { return next_notice() - so_far; }

  TERCET_FIELDS(so_far)
};

}  // namespace tercet
