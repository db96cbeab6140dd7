// llhttp, turned from callbacks into steps, so that no handler ever runs inside the parser.
#pragma once

#include <llhttp.h>

#include <cstdint>

#include "common/base/bytes.h"

namespace tercet::http {

class Parser {
 public:
  enum class Side {
    kRequests,
    kResponses,
    kLaxResponses,  // Their heads and chunk sizes are tidied first: see lax_response.h.
  };
  enum class Step {
    kNeedsMore,  // All of the input was taken.
    kHead,       // A message's head is complete.
    kMessage,    // And now its body.
    kError,      // Nothing more can be parsed.
  };
  struct Fault {
    uint16_t status = 0;  // What a server should answer.
    ByteView reason;
  };

  Parser(Side side, size_t head_limit, size_t body_limit);
  Parser(const Parser&) = delete;
  Parser& operator=(const Parser&) = delete;

  // Takes bytes off `input`, up to the next step. After kHead, call again even with none.
  Step advance(ByteView& input);
  // The input has ended, which completes a response that has no length.
  Step finish();
  // The next response answers a HEAD, so it has no body whatever its head says.
  void expect_no_body(bool no_body) { no_body_ = no_body; }

  // Of the latest message. The body may lie in the input.
  ByteView method() const;
  ByteView target() const { return ByteView(head_).substr(0, target_size_); }
  uint16_t status() const { return state_.status_code; }
  ByteView headers() const { return ByteView(head_).substr(target_size_); }
  ByteView body() const { return body_.empty() ? body_in_input_ : body_; }
  bool is_version_1_0() const { return state_.http_minor == 0; }
  bool keeps_alive() const { return keeps_alive_; }
  // Forgets the body so far: it no longer takes memory, nor counts towards the limit.
  void drop_body();
  // The same, and returns it.
  Bytes take_body();

  bool is_inside_message() const { return inside_message_; }
  bool is_between_messages() const {
    return !inside_message_ && untidy_.empty() && fault_.status == 0;
  }
  bool is_inside_body() const { return inside_body_; }
  // From kHead on: the least that the message's size will be once `in_hand` more bytes are parsed,
  // if they all belong to it.
  size_t expected_size(size_t in_hand) const;
  const Fault& fault() const { return fault_; }
  size_t buffered() const { return (head_.empty() ? 0 : head_.capacity()) + body_.size(); }
  // Frees the latest message, which must be complete.
  void drop_message();

 private:
  static const llhttp_settings_t* settings();
  Step execute(ByteView& input);
  Step advance_leniently(ByteView& input);
  bool tidy_a_line(ByteView& input);
  int refuse(uint16_t status, ByteView reason);
  void append_to_head(ByteView bytes);
  int add_to_target(ByteView bytes);
  int add_to_headers(ByteView bytes);
  int add_to_body(ByteView bytes);
  int end_head();
  int end_message();
  Step conclude(llhttp_errno_t outcome);

  llhttp_t state_;
  const Side side_;
  const size_t head_limit_;
  const size_t body_limit_;

  Bytes head_;  // The target, and then the headers.
  size_t target_size_ = 0;
  size_t head_size_ = 0;    // With the trailers, which are counted and not kept.
  ByteView body_in_input_;  // A body that comes in one piece is never copied.
  Bytes body_;
  // Since the last final response: the bytes taken, less its head, its body and that body's
  // framing.
  int64_t padding_ = 0;

  Bytes untidy_;  // The part of a lax head, or of a line between chunks, that has come.
  Bytes tidied_;  // For llhttp, ahead of any more input.
  bool is_after_last_chunk_ = false;

  Step reached_ = Step::kNeedsMore;
  Fault fault_;
  bool inside_message_ = false;
  bool inside_body_ = false;
  bool keeps_alive_ = false;
  uint16_t flags_of_head_ = 0;
  bool no_body_ = false;
};

}  // namespace tercet::http
