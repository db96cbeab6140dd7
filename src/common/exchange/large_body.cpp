#include "common/exchange/large_body.h"

#include "common/base/check.h"
#include "common/base/codec.h"

namespace tercet {

std::optional<InputPiece> take_piece(ByteView& batch) {
  if (!has_piece(batch)) return std::nullopt;
  Decoder decoder(batch.substr(1));
  const auto piece = decoder.take<InputPiece>();
  const bool is_valid = decoder.ok() && piece.total <= kMaxLargeMessage &&
                        piece.offset <= piece.total &&
                        piece.bytes.size() <= piece.total - piece.offset;
  batch = is_valid ? decoder.rest() : batch.substr(0, 0);
  return is_valid ? std::optional(piece) : std::nullopt;
}

// An encoded request ends in its body's length, and then its body.
InputCutter::InputCutter(const ClientInput& input) {
  const ByteView body = input.request.body;
  tail_ = input.body_owner ? input.body_owner->slice(body) : SharedBytes(Bytes(body));
  ClientInput bodiless = input;
  bodiless.request.body = {};
  bodiless_ = encode(bodiless);
  head_ = encode(Input(bodiless));
  TERCET_CHECK(head_.back() == 0);
  head_.pop_back();
  encode_to(head_, body.size());
}

Bytes InputCutter::cut(size_t most) {
  TERCET_CHECK(!has_ended() && most > 0);
  const Bytes first = has_begun() ? Bytes() : Bytes(head_).append(tail_.view().substr(0, most));
  const ByteView bytes = has_begun() ? tail_.view().substr(offset_ - head_.size(), most) : first;
  Bytes encoded(1, InputPiece::kTag);
  encode_to(encoded, InputPiece{size(), offset_, call_, bytes});
  offset_ += bytes.size();
  return encoded;
}

ClientInput InputCutter::request() const {
  ClientInput input = decode<ClientInput>(bodiless_).value();
  input.request.body = tail_.view();
  input.body_owner = &tail_;
  return input;
}

std::optional<SharedBytes> InputJoiner::take(SharedBytes& batch) {
  ByteView rest = batch.view();
  const std::optional<InputPiece> piece = take_piece(rest);
  batch = batch.slice(rest);
  if (!piece || piece->offset != joined_.size()) Bytes().swap(joined_);
  if (!piece) return std::nullopt;
  if (piece->offset == joined_.size()) {
    joined_.reserve(piece->total);
    joined_ += piece->bytes;
  }
  if (!piece->is_last()) return std::nullopt;
  return SharedBytes(std::exchange(joined_, {}));
}

}  // namespace tercet
