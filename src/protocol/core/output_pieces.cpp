#include "protocol/core/output_pieces.h"

#include <algorithm>

#include "common/base/large_buffer.h"

namespace tercet::protocol {

size_t cut_output(const Output& output, size_t offset, std::vector<Output>& message) {
  const ByteView part = output.payload.view().substr(offset, kOutputPieceSize);
  message.push_back({OutputKind::kPiece, offset, output.at, output.payload.slice(part)});
  if (offset + part.size() < output.payload.size()) return offset + part.size();
  message.emplace_back(output).payload = {};
  return 0;
}

void OutputJoiner::add(const Output& piece, Latest& latest) {
  if (piece.id != size()) clear();
  if (piece.id != size() || size() + piece.payload.size() > kMaxLargeMessage) return clear();
  if (!buffer_ && latest.at == piece.at) buffer_ = latest.buffer.lock();
  const ByteView bytes = piece.payload.view();
  const ByteView known = buffer_ ? ByteView(*buffer_) : ByteView();
  if (!buffer_ || (known.size() > size_ && !known.substr(size_).starts_with(bytes))) {
    auto own = std::make_shared<Bytes>();
    reserve_in_small_pages(*own, kMaxLargeMessage);  // Only the pages that are written take memory.
    own->append(known.substr(0, size_));
    buffer_ = std::move(own);
    latest = {piece.at, buffer_};
  }
  if (buffer_->size() == size_) buffer_->append(bytes);
  size_ += bytes.size();
}

void OutputJoiner::join(std::vector<Output>& message, Latest& latest) {
  if (std::ranges::count(message, OutputKind::kPiece, &Output::kind) == 0) return;
  bool follows_piece = false;
  for (Output& output : std::exchange(message, {})) {
    if (output.kind == OutputKind::kPiece) {
      add(output, latest);
      follows_piece = true;
      continue;
    }
    if (std::exchange(follows_piece, false)) {
      if (size() == 0) continue;
      output.payload = SharedBytes(buffer_).slice(ByteView(*buffer_).substr(0, size_));
      clear();
    }
    message.push_back(std::move(output));
  }
}

}  // namespace tercet::protocol
