// Zstandard, one frame at a time. Each frame has a checksum of its own.
#pragma once

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet {

Bytes compress(ByteView bytes);
bool is_compressed(ByteView bytes);
// What the frame says that it holds. If it is damaged, more than anything can.
uint64_t decompressed_size(ByteView frame);
// `frame` need not be trusted. Fails if it holds more than `most` bytes.
Result<Bytes> decompress(ByteView frame, size_t most);

}  // namespace tercet
