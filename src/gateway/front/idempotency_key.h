#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::front {

// The key in an Idempotency-Key header's value: a quoted string (RFC 8941), or the same without
// its quotes. The result may lie in `value` or in `scratch`.
Result<ByteView> parse_idempotency_key(ByteView value, Bytes& scratch);

}  // namespace tercet::front
