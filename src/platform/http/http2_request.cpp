#include "platform/http/http2_request.h"

#include <charconv>
#include "common/base/large_buffer.h"

namespace tercet::http {

void Http2Request::add_field(const Header& field) {
  const auto [name, value] = field;
  head_size_ += name.size() + value.size() + ByteView(": \r\n").size();
  if (head_size_ > limits_.head) {
    name == ":path" ? refuse(414, "The URL is too long") : refuse(431, "The headers are too long");
  }
  // Trailers are counted and not kept.
  if (dropped_ || has_head_) return;

  if (name == ":method") {
    method_ = value;
  } else if (name == ":path") {
    target_ = value;
  } else if (name == ":authority") {
    has_authority_ = true;
    append_header(headers_, "host", value);
  } else if (name == "cookie") {
    // HTTP/2 may cut them up, and HTTP/1.1 allows only one line: RFC 9113, section 8.2.3.
    cookies_.append(cookies_.empty() ? "" : "; ").append(value);
  } else if (!name.starts_with(':') && !(has_authority_ && name == "host")) {
    if (name == "content-length") std::from_chars(value.begin(), value.end(), stated_length_);
    append_header(headers_, name, value);
  }
}

void Http2Request::end_head() {
  has_head_ = true;
  if (!cookies_.empty()) append_header(headers_, "cookie", std::exchange(cookies_, {}));
  if (stated_length_ > limits_.body) refuse(413, "The body is too long");
}

void Http2Request::add_to_body(ByteView bytes) {
  if (body_.size() + bytes.size() > limits_.body) refuse(413, "The body is too long");
  reserve_if_long(body_, limits_.body);
  if (!dropped_) body_.append(bytes);
}

void Http2Request::refuse(uint16_t status, ByteView reason) {
  if (!dropped_) fault_ = {status, reason};
  drop();
}

void Http2Request::drop() {
  dropped_ = true;
  for (Bytes* part : {&method_, &target_, &headers_, &cookies_, &body_}) Bytes().swap(*part);
}

}  // namespace tercet::http
