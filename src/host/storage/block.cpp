#include "host/storage/block.h"

#include <bit>
#include <cstring>
#include <limits>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::storage {
namespace {

static_assert(std::endian::native == std::endian::little);

template <class Number>
void append_fixed(Bytes& out, Number number) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

template <class Number>
Number fixed_at(ByteView in, size_t offset) {
  Number number;
  std::memcpy(&number, in.data() + offset, sizeof number);
  return number;
}

}  // namespace

Chain append_block(Bytes& out, Chain before, ByteView payload) {
  const size_t start = out.size();
  out.append(kBlockHeaderSize, '\0').append(payload);
  return finish_block(std::span(out).subspan(start), before);
}

Chain finish_block(std::span<char> block, Chain before) {
  const ByteView payload = ByteView(block.data(), block.size()).substr(kBlockHeaderSize);
  TERCET_CHECK(payload.size() <= std::numeric_limits<uint32_t>::max());
  const auto size = static_cast<uint32_t>(payload.size());
  const Chain after = checksum(payload, before);
  std::memcpy(block.data(), &size, sizeof size);
  std::memcpy(block.data() + sizeof size, &after, sizeof after);
  return after;
}

uint64_t claimed_block_size(ByteView header) {
  return kBlockHeaderSize + fixed_at<uint32_t>(header, 0);
}

Chain claimed_chain(ByteView header) { return fixed_at<Chain>(header, 4); }

std::optional<Block> parse_block(ByteView in, Chain before) {
  if (in.size() < kBlockHeaderSize || in.size() < claimed_block_size(in)) return std::nullopt;
  const Block block{in.substr(kBlockHeaderSize, fixed_at<uint32_t>(in, 0)), claimed_chain(in)};
  if (checksum(block.payload, before) != block.chain) return std::nullopt;
  return block;
}

Chain append_preamble(Bytes& out, const FileKind& kind, uint64_t subject, Chain follows) {
  Bytes payload(kind.magic);
  append_fixed(payload, kind.version);
  append_fixed(payload, subject);
  append_fixed(payload, follows);
  return append_block(out, 0, payload);
}

Result<std::optional<Preamble>> parse_preamble(ByteView in, const FileKind& kind,
                                               const std::string& file_name) {
  const std::optional<Block> block = parse_block(in, 0);
  if (!block || block->size() != Preamble::kSize || !block->payload.starts_with(kind.magic)) {
    return std::nullopt;
  }
  if (const auto version = fixed_at<uint32_t>(block->payload, 8); version != kind.version) {
    return fail(
        "{} is in format version {}, and this program reads version {}: run the release that "
        "wrote it, or drain the host and start it on an empty folder",
        file_name, version, kind.version);
  }
  return Preamble{fixed_at<uint64_t>(block->payload, 12), fixed_at<Chain>(block->payload, 20),
                  block->chain};
}

}  // namespace tercet::storage
