// Bodies of 1 to 16 MiB.
//
// The problem: to copy, sign or hash 16 MiB takes about 10 ms each time, and a step has 12 ms to
// its deadline. Sent whole, such a body would stop a gateway's loop for all its guests, and make
// its own guest slip. So:
//
//   1. It travels in pieces. An input has one in each of many batches, and the replica joins them.
//      An output is cut by its seat, and joined before the vote. A guest sees only whole bodies.
//   2. Around it, the guest's outputs are due 256 or 512 ms later. A gateway knows of the
//      pieces that it seals. Of all else the replica gives notice, two ticks ahead of the work.
//
// Both follow from the arrivals and the guest's program alone, so they tell nothing of any host.
#pragma once

#include <optional>

#include "common/base/format_rules.h"
#include "common/exchange/exchange.h"

namespace tercet {

constexpr size_t kMaxLargeBody = 16 << 20;
constexpr size_t max_body(Format settings) {
  return format_rules::allows_large_bodies(settings) ? kMaxLargeBody : kMaxBody;
}

// More than an encoded input or output has beside its body.
constexpr size_t kMaxBesideBody = 64 << 10;
constexpr size_t kMaxLargeMessage = kMaxLargeBody + kMaxBesideBody;
// Never true of a message whose body is within kMaxBody, and so of none in format 3.
constexpr bool is_large(size_t message_size) { return message_size > kMaxBody + kMaxBesideBody; }

constexpr Duration kTimeForLargeBody = 256ms;
// An output of 16 MiB is on its way for 0.2 s. Any faster, three copies would fill a gateway's
// loop.
constexpr Duration kTimeForLongOutput = 512ms;
constexpr bool is_long_output(size_t size) { return size > 4 << 20; }
// How much of the guest's time one notice covers.
constexpr Duration kLargeBodyNoticeSpan = 256ms;

// Part of an encoded Input. A batch has one at most, ahead of its inputs. The last piece stands for
// the whole input, which has the batch's place 0, and the others have no place. The pieces of one
// input are in consecutive batches: any other batch abandons it.
struct InputPiece {
  // No Input begins with this byte.
  static constexpr char kTag = 0x7f;

  uint64_t total = 0;
  uint64_t offset = 0;
  std::optional<uint64_t> call;  // If the input is a call's result.
  ByteView bytes;

  bool is_last() const { return offset + bytes.size() == total; }
  TERCET_FIELDS(total, offset, call, bytes)
};

inline bool has_piece(ByteView batch) { return batch.starts_with(InputPiece::kTag); }
// Removes the piece from the front of a batch that has one. A malformed batch is left empty.
std::optional<InputPiece> take_piece(ByteView& batch);

// Cuts one input into its pieces.
class InputCutter {
 public:
  explicit InputCutter(const ClientInput& input);
  InputCutter(uint64_t call, SharedBytes encoded_result)
      : tail_(std::move(encoded_result)), call_(call) {}

  size_t size() const { return head_.size() + tail_.size(); }
  bool has_begun() const { return offset_ > 0; }
  bool has_ended() const { return offset_ == size(); }
  // The next piece, encoded as the start of a batch. Requires: it has not ended.
  Bytes cut(size_t most);
  void start_over() { offset_ = 0; }

  // What each constructor was given. The views last until the cutter is moved.
  ClientInput request() const;
  uint64_t call() const { return call_.value(); }
  const SharedBytes& encoded_result() const { return tail_; }

 private:
  Bytes bodiless_;  // The encoded ClientInput, without its body.
  Bytes head_;      // The encoded Input is this, and then `tail_`.
  SharedBytes tail_;
  std::optional<uint64_t> call_;
  size_t offset_ = 0;
};

// Joins the pieces again. It is replicated state.
class InputJoiner {
 public:
  // Takes each batch of the log in turn, and removes its piece, if any. If that was a last piece,
  // returns the whole input, which is empty if earlier pieces are missing.
  std::optional<SharedBytes> take(SharedBytes& batch);
  bool empty() const { return joined_.empty(); }

  TERCET_FIELDS(joined_)

 private:
  Bytes joined_;
};

}  // namespace tercet
