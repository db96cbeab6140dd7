// How much of its limits a guest uses, by its last kFill output.
//
// A guest with no room for keys refuses new keys that are no UUIDv7, and a client that has had a
// 202 would never learn of that. So a guest that is nearly full gives such keys no 202: their
// clients wait for the reply. The fill is a voted and scheduled output so that this change shows
// nothing of the hosts' pace.
#pragma once

#include "common/base/codec.h"
#include "common/exchange/exchange.h"
#include "common/exchange/key_stamp.h"
#include "common/model/restored_memory.h"

namespace tercet::gateway {

class ReportedFill {
 public:
  explicit ReportedFill(const GuestSpec& spec) : fill_(first_fill(spec)) {}

  bool awaits(uint64_t id) const { return id > voted_; }
  void on_voted(uint64_t id) { voted_ = id; }
  void on_released(const Output& output) {
    fill_ = decode<GuestFill>(output.payload).value_or(fill_);
  }

  const GuestFill& last() const { return fill_; }
  bool allows_acknowledging(ByteView key) const {
    return fill_.keys_percent < kNearlyFull || stamp_of(key) != kNoStamp;
  }

 private:
  static constexpr uint8_t kNearlyFull = 90;

  uint64_t voted_ = 0;
  GuestFill fill_;
};

}  // namespace tercet::gateway
