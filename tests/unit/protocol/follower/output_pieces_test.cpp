#include "protocol/core/output_pieces.h"

#include <gtest/gtest.h>

#include <array>

namespace tercet::protocol {
namespace {

TEST(OutputPieces, EachSeatsCopyIsItsOwnWhicheverDiffers) {
  for (size_t liar = 0; liar < 3; ++liar) {
    std::array<Output, 3> copies;
    for (size_t seat = 0; seat < 3; ++seat) {
      Bytes bytes(3 * kOutputPieceSize, 'a');
      bytes[kOutputPieceSize + 5] = seat == liar ? '!' : 'b';
      copies.at(seat).payload = SharedBytes(std::move(bytes));
    }
    std::array<OutputJoiner, 3> joiners;
    OutputJoiner::Latest latest;
    for (size_t piece = 0; piece < 3; ++piece) {
      for (size_t seat = 0; seat < 3; ++seat) {
        std::vector<Output> message;
        cut_output(copies.at(seat), piece * kOutputPieceSize, message);
        joiners.at(seat).join(message, latest);
        EXPECT_TRUE(message == std::vector(piece == 2 ? 1 : 0, copies.at(seat)));
      }
    }
  }
}

TEST(OutputPieces, ACopyThatLacksAPieceIsDropped) {
  const Output copy{.payload = SharedBytes(Bytes(3 * kOutputPieceSize, 'a'))};
  std::vector<Output> message;
  for (const size_t piece : {0, 2}) cut_output(copy, piece * kOutputPieceSize, message);
  OutputJoiner::Latest latest;
  OutputJoiner().join(message, latest);
  EXPECT_TRUE(message.empty());
}

}  // namespace
}  // namespace tercet::protocol
