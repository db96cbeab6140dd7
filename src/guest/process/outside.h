#pragma once

#include <cstdint>
#include <optional>

#include "common/exchange/exchange.h"
#include "common/model/secret.h"

namespace tercet::guest {

// The ChaCha20 stream from which one call of `random_get` takes its bytes.
struct Draw {
  Secret key;
  uint64_t nonce = 0;
};

// Where a guest's outputs go, once they have been checked, and where its randomness comes from.
// The views last only for the call.
class Outside {
 public:
  virtual ~Outside() = default;

  // False if that request is not awaiting an answer.
  virtual bool reply(uint64_t request, const Response& response) = 0;
  // The call's number, or empty if too many are unanswered.
  virtual std::optional<uint64_t> call(const Call& call) = 0;
  virtual void log(ByteView text) = 0;
  // Whether a server that is busy should poll for input now.
  virtual bool is_input_due() { return false; }
  // False for an old program that finishes or drains.
  virtual bool gives_timers() { return true; }
  // If not, the process stops in its call of `random_get`, and asks again when it is next run.
  virtual bool is_ready_to_draw(size_t /*bytes*/) { return true; }
  // The same for a call that would send a large body: see large_body.h.
  virtual bool is_ready_for_large_body(size_t /*bytes*/) { return true; }
  virtual Draw draw() = 0;
};

}  // namespace tercet::guest
