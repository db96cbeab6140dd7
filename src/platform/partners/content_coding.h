// Undoes a body's Content-Encoding: gzip, deflate, br and zstd, alone or one upon another.
#pragma once

#include <tl/expected.hpp>

#include "common/base/bytes.h"

namespace tercet::http {

enum class CodingFault { kUnknown, kDamaged, kTooLong };

// `headers` name the codings. Neither they nor `body` need be trusted, but a hostile body can
// take tenths of a second or more, so call it off the loop.
tl::expected<Bytes, CodingFault> decode_content(ByteView headers, ByteView body, size_t most);

}  // namespace tercet::http
