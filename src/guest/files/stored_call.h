// A call that a transaction leaves in the store, and the result that a timer brings back.
// sdk/tercet_timers.h describes the bytes of both, and work/stored_call_sender.h their life.
#pragma once

#include <optional>

#include "common/exchange/exchange.h"

namespace tercet::files {

// Its views are into what it was parsed from.
struct StoredCall {
  static constexpr Duration kUsualTimeout = 30s;
  static constexpr size_t kUsualRoom = 1 << 10;
  static constexpr size_t kLargestRoom = 256 << 10;

  // Empty if it is malformed. `encoded` need not be trusted.
  static std::optional<StoredCall> parse(ByteView encoded);
  Bytes encode() const;
  // The payload of the timer that ends it, which is never longer than encode() and `room` together.
  Bytes timer_payload(const Response& result) const;

  Duration timeout{};
  size_t room = 0;  // For its response's body, and then for as many of the headers as fit.
  ByteView name;
  ByteView payload;
  Request request;
};

// A stored call as the agenda holds it. It has zeros in the room that its result will take, so a
// store that took the call can take the result.
struct StoredCallRecord {
  static std::optional<StoredCallRecord> parse(ByteView encoded);
  Bytes encode() const;

  uint64_t sent_as = 0;  // The number of the call. Zero until it has left.
  StoredCall call;       // Its request is empty from then on.
};

}  // namespace tercet::files
