// How a large output goes from a seat to its gateway: see common/exchange/large_body.h.
//
// Its payload is sent as outputs of the kind kPiece, with no other output between them. The output
// itself follows the last piece, in the same message and without its payload.
#pragma once

#include <vector>

#include "common/exchange/large_body.h"

namespace tercet::protocol {

// Other guests' messages on the same link wait for one piece at most.
constexpr size_t kOutputPieceSize = 128 << 10;
constexpr Duration kOutputPiecePeriod = 1600us;

// Appends the piece at `offset`, which becomes its `id`. Returns the next offset, or 0 at the end.
size_t cut_output(const Output& output, size_t offset, std::vector<Output>& message);

// For the copies of one seat, which may lie.
class OutputJoiner {
 public:
  // The seats' copies are nearly always alike, so they share one buffer for as long as they are.
  // Fresh pages are most of what a copy costs the gateway.
  struct Latest {
    VirtualTime at;  // Of the output.
    std::weak_ptr<Bytes> buffer;
  };

  // Takes the pieces out of one message, and gives the output that they end its payload. An output
  // that lacks a piece is dropped.
  void join(std::vector<Output>& message, Latest& latest);
  size_t size() const { return size_; }
  void clear() { *this = {}; }

 private:
  void add(const Output& piece, Latest& latest);

  std::shared_ptr<Bytes> buffer_;  // It only grows, and never moves. This copy is its start.
  size_t size_ = 0;
};

}  // namespace tercet::protocol
