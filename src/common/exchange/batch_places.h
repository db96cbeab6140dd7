// How a batch's inputs are numbered. A reply names its request by that number alone, so gateways
// and replicas both take it from here, and from nothing but the sealed bytes.
#pragma once

#include "common/base/codec.h"
#include "common/exchange/large_body.h"

namespace tercet {

// The place of a batch's first whole input. A last piece has place 0, be it of a request or of a
// call's result. Any other piece has none.
inline size_t first_whole_place(ByteView batch) {
  if (!has_piece(batch)) [[likely]]
    return 0;
  const std::optional<InputPiece> piece = take_piece(batch);
  return piece && piece->is_last() ? 1 : 0;
}

// Goes through a batch, place by place.
class BatchPlaces {
 public:
  struct Occupant {
    bool is_request = false;
    // Where it lies in the batch. Both are zero for an input that came in pieces.
    size_t offset = 0;
    size_t size = 0;

    bool operator==(const Occupant&) const = default;
  };

  explicit BatchPlaces(ByteView batch) : size_(batch.size()), rest_(batch) {
    const std::optional<InputPiece> piece = take_piece(rest_);
    if (piece && first_whole_place(batch) > 0) joined_ = Occupant{.is_request = !piece->call};
  }

  // Past the end there is no request.
  Occupant next() {
    if (const std::optional<Occupant> joined = std::exchange(joined_, std::nullopt)) return *joined;
    const size_t before = rest_.size();
    Decoder decoder(rest_);
    const bool is_request = std::holds_alternative<ClientInput>(decoder.take<Input>());
    if (!decoder.ok()) return {};
    rest_ = decoder.rest();
    return {is_request, size_ - before, before - rest_.size()};
  }

 private:
  size_t size_;
  ByteView rest_;
  std::optional<Occupant> joined_;
};

}  // namespace tercet
