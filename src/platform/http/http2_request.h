// An HTTP/2 request as its parts come in, put into the form that an HTTP/1.1 request has.
#pragma once

#include <optional>

#include "platform/http/headers.h"
#include "platform/http/parser.h"
#include "platform/http/server.h"

namespace tercet::http {

// nghttp2 has checked each field, their order, and the body against its stated length.
class Http2Request {
 public:
  void add_field(const Header& field, const Limits& limits);
  void end_head(const Limits& limits);
  // A body that comes in one piece stays where it is, until keep_body().
  void add_to_body(ByteView bytes, const Limits& limits);
  void keep_body() { body_.append(std::exchange(body_in_input_, {})); }
  Bytes take_body();
  // Frees it, and keeps nothing more.
  void drop();
  // The same, with a fault.
  void refuse(uint16_t status, ByteView reason);
  // For the next request.
  void clear();

  bool has_head() const { return has_head_; }
  // Set once it is beyond a limit.
  const std::optional<Parser::Fault>& fault() const { return fault_; }
  Request view() const {
    const ByteView head = head_;
    return {method_, head.substr(0, target_size_), head.substr(target_size_), body()};
  }
  // Of all its fields, kept or not.
  size_t head_size() const { return head_size_; }
  // The least that its size will be.
  size_t expected_size() const { return head_size_ + std::max(body().size(), stated_length_); }
  size_t stated_bytes_to_come() const { return expected_size() - head_size_ - body().size(); }
  size_t buffered() const {
    return method_.size() + head_.capacity() + cookies_.size() + body().size();
  }

 private:
  ByteView body() const { return body_.empty() ? body_in_input_ : body_; }

  Bytes method_;
  Bytes head_;  // The target, and then the headers.
  size_t target_size_ = 0;
  Bytes cookies_;
  ByteView body_in_input_;
  Bytes body_;
  size_t head_size_ = 0;
  size_t stated_length_ = 0;
  std::optional<Parser::Fault> fault_;
  bool has_authority_ = false;
  bool has_head_ = false;
  bool dropped_ = false;
};

}  // namespace tercet::http
