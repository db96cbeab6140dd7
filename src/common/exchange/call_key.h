// The Idempotency-Key that a gateway gives a guest's call that has none of its own.
#pragma once

#include "common/exchange/exchange.h"

namespace tercet {

inline Bytes quoted_call_key(const Digest& key) {
  return fmt::format("\"tercet-{:016x}{:016x}\"", key.high, key.low);
}

}  // namespace tercet
