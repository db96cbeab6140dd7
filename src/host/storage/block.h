// The framing that the log and the snapshot files share. See docs/formats.md.
//
// Each block's checksum is seeded with the one before it. A block therefore counts only in the
// place where it was written, and whatever else a reused or torn file holds is never taken for one.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::storage {

using Chain = uint64_t;

constexpr size_t kBlockHeaderSize = 12;

// Returns the chain after this block.
Chain append_block(Bytes& out, Chain before, ByteView payload);
// The same for a payload that follows kBlockHeaderSize spare bytes, which become its header.
Chain finish_block(std::span<char> block, Chain before);

// What the block that begins with `header` claims as its size, the header included.
uint64_t claimed_block_size(ByteView header);

// Requires: `header` is whole.
Chain claimed_chain(ByteView header);

struct Block {
  ByteView payload;
  Chain chain = 0;

  size_t size() const { return kBlockHeaderSize + payload.size(); }
};
// Empty unless `in` begins with a whole block that was written right after `before`.
std::optional<Block> parse_block(ByteView in, Chain before);

struct FileKind {
  ByteView magic;  // Eight bytes.
  uint32_t version = 0;
};

// A file's first block. Its layout is the same in every version.
struct Preamble {
  static constexpr size_t kSize = kBlockHeaderSize + 28;

  uint64_t subject = 0;  // Which segment or guest this is.
  Chain follows = 0;     // Where the file before this one ended.
  Chain chain = 0;       // Set by parsing: where this file begins.
};
Chain append_preamble(Bytes& out, const FileKind& kind, uint64_t subject, Chain follows);
// Empty if it is missing or damaged, and an error if it is whole but of another version.
Result<std::optional<Preamble>> parse_preamble(ByteView in, const FileKind& kind,
                                               const std::string& file_name);

}  // namespace tercet::storage
