#include "host/snapshots/snapshot_parts.h"

#include <utility>

#include "common/base/codec.h"

namespace tercet::host {
namespace {

// A piece that has only pages fits in one.
constexpr size_t kPartSize = 160 << 10;

}  // namespace

Result<Bytes> PartReader::next() {
  if (taken_ == piece_.size()) {
    const auto piece = reader_.next();
    TERCET_TRY(piece);
    if (!*piece) return Bytes();
    piece_ = encode(**piece);
    taken_ = 0;
  }
  const ByteView content = ByteView(piece_).substr(taken_, kPartSize);
  taken_ += content.size();
  Bytes part;
  part.reserve(content.size() + 1);
  part.append(content).push_back(taken_ < piece_.size());
  return part;
}

std::optional<SharedBytes> PartJoiner::add(const SharedBytes& part) {
  ByteView content = part.view();
  const bool goes_on = content.back();
  content.remove_suffix(1);
  if (!goes_on && begun_.empty()) return part.slice(content);
  begun_ += content;
  if (goes_on) return std::nullopt;
  return SharedBytes(std::exchange(begun_, {}));
}

}  // namespace tercet::host
