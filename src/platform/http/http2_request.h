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
  explicit Http2Request(const Limits& limits) : limits_(limits) {}

  void add_field(const Header& field);
  void end_head();
  void add_to_body(ByteView bytes);
  Bytes take_body() { return std::exchange(body_, {}); }
  // Frees it, and keeps nothing more.
  void drop();
  // The same, with a fault.
  void refuse(uint16_t status, ByteView reason);

  bool has_head() const { return has_head_; }
  // Set once it is beyond a limit.
  const std::optional<Parser::Fault>& fault() const { return fault_; }
  Request view() const { return {method_, target_, headers_, body_}; }
  // Of all its fields, kept or not.
  size_t head_size() const { return head_size_; }
  // The least that its size will be.
  size_t expected_size() const { return head_size_ + std::max(body_.size(), stated_length_); }
  size_t stated_bytes_to_come() const { return expected_size() - head_size_ - body_.size(); }
  size_t buffered() const {
    return method_.size() + target_.size() + headers_.size() + cookies_.size() + body_.size();
  }

 private:
  const Limits& limits_;
  Bytes method_;
  Bytes target_;
  Bytes headers_;
  Bytes cookies_;
  Bytes body_;
  size_t head_size_ = 0;
  size_t stated_length_ = 0;
  std::optional<Parser::Fault> fault_;
  bool has_authority_ = false;
  bool has_head_ = false;
  bool dropped_ = false;
};

}  // namespace tercet::http
