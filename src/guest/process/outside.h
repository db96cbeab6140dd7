#pragma once

#include <cstdint>
#include <optional>

#include "common/model/exchange.h"

namespace tercet::guest {

// Where a guest's outputs go, once they have been checked. The views last only for the call.
class Outside {
 public:
  virtual ~Outside() = default;

  // False if that request is not awaiting an answer.
  virtual bool reply(uint64_t request, const Response& response) = 0;
  // The call's number, or empty if too many are unanswered.
  virtual std::optional<uint64_t> call(const Call& call) = 0;
  virtual void log(ByteView text) = 0;
};

}  // namespace tercet::guest
