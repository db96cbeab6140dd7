// Drops what a guest logs beyond a fixed rate. Slowing the guest instead would make one stray
// printf cost it its latency. The rate is in virtual time, so every replica drops the same text.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::guest {

class LogLimiter {
 public:
  // The text to log for this write: all of it, or nothing. A gap is marked where it ends.
  Bytes admit(ByteView text, VirtualTime now) {
    const VirtualTime paid = std::max(paid_until_, now) + kPerByte * std::max(text.size(), kLeast);
    if (paid > now + kPerByte * kBurst) {
      dropped_ = true;
      return {};
    }
    paid_until_ = paid;
    return Bytes(std::exchange(dropped_, false) ? "[tercet: log output dropped]\n" : "")
        .append(text);
  }

  TERCET_FIELDS(paid_until_, dropped_)

 private:
  static constexpr Duration kPerByte = 4us;
  static constexpr size_t kBurst = 64 << 10;
  static constexpr size_t kLeast = 64;  // Tiny writes are outputs to vote on all the same.

  VirtualTime paid_until_;
  bool dropped_ = false;
};

}  // namespace tercet::guest
