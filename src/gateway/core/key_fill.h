// How much of a guest's room for idempotency keys is taken, by its last kKeyFill output.
//
// A full guest refuses new keys that are no UUIDv7, and a client that has had a 202 would never
// learn of that. So a guest that is nearly full gives such keys no 202: their clients wait for the
// reply. The fill is a voted and scheduled output so that this change shows nothing of the hosts'
// pace.
#pragma once

#include "common/base/codec.h"
#include "common/exchange/exchange.h"
#include "common/exchange/key_stamp.h"

namespace tercet::gateway {

class KeyFill {
 public:
  bool awaits(uint64_t id) const { return id > voted_; }
  void on_voted(uint64_t id) { voted_ = id; }
  void on_released(const Output& output) {
    percent_ = decode<uint8_t>(output.payload).value_or(percent_);
  }

  uint8_t percent() const { return percent_; }
  bool allows_acknowledging(ByteView key) const {
    return percent_ < kNearlyFull || stamp_of(key) != kNoStamp;
  }

 private:
  static constexpr uint8_t kNearlyFull = 90;

  uint64_t voted_ = 0;
  uint8_t percent_ = 0;
};

}  // namespace tercet::gateway
