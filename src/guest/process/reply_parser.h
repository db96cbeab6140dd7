// Makes a Response of the HTTP/1.1 that a listening guest writes, in whatever pieces it comes.
//
// Half a reply is replicated state, which is saved and must mean the same to every build. A
// library's parser offers neither.
#pragma once

#include <cstdint>
#include <optional>

#include "common/exchange/exchange.h"

namespace tercet::guest {

class ReplyParser {
 public:
  enum class Stage : uint8_t {
    kStatusLine,
    kHeaders,
    kBody,
    kBodyUntilClose,
    kChunkSize,
    kChunk,
    kChunkEnd,
    kTrailers,
    // The rest are final.
    kComplete,
    kMalformed,
    kTooLarge,
    kCutOff,
  };

  ReplyParser() = default;
  // The reply to a HEAD has no body, whatever its headers say.
  explicit ReplyParser(bool answers_head) : answers_head_(answers_head) {}

  // Returns what it did not take, because that comes after a final stage.
  ByteView feed(ByteView bytes, size_t body_limit);
  // The guest will write no more.
  void close();
  void give_up_as_too_large() { stage_ = Stage::kTooLarge; }

  Stage stage() const { return stage_; }
  bool has_ended() const { return stage_ >= Stage::kComplete; }
  size_t size() const { return line_.size() + headers_.size() + body_.size(); }

  // Once it is complete. The headers that a guest may not set have been left out, and the rest are
  // yet to be checked.
  Response response() const { return {status_, headers_, body_}; }
  bool keeps_alive() const { return keeps_alive_; }

  TERCET_FIELDS(stage_, answers_head_, keeps_alive_, is_chunked_, status_, left_, line_, headers_,
                body_)

 private:
  void take_body(ByteView& bytes, size_t body_limit);
  void take_line(ByteView& bytes);
  // Each returns the next stage.
  Stage on_line(ByteView line);
  Stage on_status_line(ByteView line);
  Stage on_header(ByteView line);
  Stage on_end_of_head();
  Stage on_chunk_size(ByteView line);

  Stage stage_ = Stage::kStatusLine;
  bool answers_head_ = false;
  bool keeps_alive_ = false;
  bool is_chunked_ = false;
  uint16_t status_ = 0;
  std::optional<uint64_t> left_;  // Of the body or of the chunk, if its size was given.
  Bytes line_;                    // The beginning of one.
  Bytes headers_;
  Bytes body_;
};

}  // namespace tercet::guest
