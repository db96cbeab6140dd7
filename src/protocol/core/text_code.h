// Shortens JSON and HTTP headers by about a third, and is safe for secrets.
//
// A compressor shortens what it has seen before. So a stranger who can put a guess beside a secret,
// and see the length of the result, learns whether the guess was right. That is CRIME's attack.
// This code has no memory, like the Huffman code of HTTP/2's headers. The bits that a byte takes
// depend only on its kind and on that of the byte before, such as "a digit after a quote". So all
// card numbers of 16 digits take the same room, whatever stands elsewhere in the text.
//
// Archives hold this code, so it must never change. See journal/a-code-with-no-memory.md.
#pragma once

#include <optional>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::text_code {

// Empty unless that is shorter than `text`. It never begins as a frame of Zstandard does.
std::optional<Bytes> shorten(ByteView text);
// `coded` need not be trusted by these two. The first is empty if shorten() did not make it.
std::optional<size_t> restored_size(ByteView coded);
Result<Bytes> restore(ByteView coded);

}  // namespace tercet::text_code
