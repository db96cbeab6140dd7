#include "platform/trace/format.h"

#include <algorithm>
#include <optional>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::trace {
namespace {

// Raise the number whenever an Event's fields change.
constexpr ByteView kMagic = "tercet record 3\n";

// On success `file` is moved past the block.
std::optional<TraceBlock> take_block(ByteView& file) {
  if (!file.starts_with(kMagic)) return std::nullopt;
  Decoder decoder(file.substr(kMagic.size()));
  const auto sum = decoder.take<uint64_t>();
  const auto body = decoder.take<ByteView>();
  if (!decoder.ok() || checksum(body) != sum) return std::nullopt;
  auto block = decode<TraceBlock>(body);
  if (block) file = decoder.rest();
  return block;
}

void add_block(const TraceBlock& block, TraceFileContents& reading) {
  auto& traces = reading.traces;
  if (traces.empty() || traces.back().source() != block.source ||
      traces.back().until() != block.from) {
    traces.emplace_back(block.source, block.from);
  }
  for (Decoder decoder(block.events); !decoder.at_end();) {
    const auto since = decoder.take<Duration>();
    const auto guest = decoder.take<GuestId>();
    const auto event = decoder.take<Event>();
    if (!decoder.ok()) {
      reading.damaged_bytes += block.events.size();
      return;
    }
    traces.back().add(block.from + since, guest, event);
  }
  traces.back().extend(block.until);
}

}  // namespace

Bytes frame(const TraceBlock& block) {
  const Bytes body = encode(block);
  Bytes framed(kMagic);
  encode_to(framed, checksum(body), body);
  return framed;
}

void read_blocks(ByteView file, TraceFileContents& reading) {
  while (!file.empty()) {
    if (const auto block = take_block(file)) {
      add_block(*block, reading);
      continue;
    }
    const size_t damaged = std::min(file.find(kMagic, 1), file.size());
    reading.damaged_bytes += damaged;
    file.remove_prefix(damaged);
  }
}

}  // namespace tercet::trace
