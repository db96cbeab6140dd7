// Zstandard, one frame at a time. Each frame has a checksum of its own.
#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet {

Bytes compress(ByteView bytes);
bool is_compressed(ByteView bytes);
// `frame` need not be trusted. Fails if it holds more than `most` bytes.
Result<Bytes> decompress(ByteView frame, size_t most);

}  // namespace tercet
