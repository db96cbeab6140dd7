#include "protocol/core/output_pieces.h"

#include <algorithm>

namespace tercet::protocol {

size_t cut_output(const Output& output, size_t offset, std::vector<Output>& message) {
  const ByteView part = output.payload.view().substr(offset, kOutputPieceSize);
  message.push_back({OutputKind::kPiece, offset, output.at, output.payload.slice(part)});
  if (offset + part.size() < output.payload.size()) return offset + part.size();
  message.emplace_back(output).payload = {};
  return 0;
}

void OutputJoiner::add(const Output& piece) {
  if (piece.id != size()) clear();
  if (piece.id != size() || size() + piece.payload.size() > kMaxLargeMessage) return clear();
  joined_.reserve(kMaxLargeMessage);  // Only the pages that are written take memory.
  joined_ += piece.payload.view();
}

void OutputJoiner::join(std::vector<Output>& message) {
  if (std::ranges::count(message, OutputKind::kPiece, &Output::kind) == 0) return;
  bool follows_piece = false;
  for (Output& output : std::exchange(message, {})) {
    if (output.kind == OutputKind::kPiece) {
      add(output);
      follows_piece = true;
      continue;
    }
    if (std::exchange(follows_piece, false)) {
      if (size() == 0) continue;
      output.payload = SharedBytes(std::exchange(joined_, {}));
    }
    message.push_back(std::move(output));
  }
}

}  // namespace tercet::protocol
