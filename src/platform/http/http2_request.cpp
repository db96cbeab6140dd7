#include "platform/http/http2_request.h"

#include <charconv>

#include "common/base/large_buffer.h"
#include "platform/http/spares.h"

namespace tercet::http {

void Http2Request::add_field(const Header& field, const Limits& limits) {
  const auto [name, value] = field;
  head_size_ += name.size() + value.size() + ByteView(": \r\n").size();
  if (head_size_ > limits.head) {
    name == ":path" ? refuse(414, "The URL is too long") : refuse(431, "The headers are too long");
  }
  // Trailers are counted and not kept.
  if (dropped_ || has_head_) return;

  if (name == ":method") {
    method_.append(value);
  } else if (name == ":path") {
    head_.insert(0, value);
    target_size_ += value.size();
  } else if (name == ":authority") {
    has_authority_ = true;
    append_header(head_, "host", value);
  } else if (name == "cookie") {
    // HTTP/2 may cut them up, and HTTP/1.1 allows only one line: RFC 9113, section 8.2.3.
    cookies_.append(cookies_.empty() ? "" : "; ").append(value);
  } else if (!name.starts_with(':') && !(has_authority_ && name == "host")) {
    if (name == "content-length") std::from_chars(value.begin(), value.end(), stated_length_);
    append_header(head_, name, value);
  }
}

void Http2Request::end_head(const Limits& limits) {
  has_head_ = true;
  if (!cookies_.empty()) append_header(head_, "cookie", std::exchange(cookies_, {}));
  if (stated_length_ > limits.body) refuse(413, "The body is too long");
}

void Http2Request::add_to_body(ByteView bytes, const Limits& limits) {
  if (body().size() + bytes.size() > limits.body) refuse(413, "The body is too long");
  if (dropped_) return;
  if (body().empty()) {
    body_in_input_ = bytes;
    return;
  }
  keep_body();
  reserve_if_long(body_, limits.body);
  body_.append(bytes);
}

Bytes Http2Request::take_body() {
  keep_body();
  return std::exchange(body_, {});
}

void Http2Request::refuse(uint16_t status, ByteView reason) {
  if (!dropped_) fault_ = {status, reason};
  drop();
}

void Http2Request::drop() {
  dropped_ = true;
  target_size_ = 0;
  body_in_input_ = {};
  for (Bytes* part : {&method_, &head_, &cookies_, &body_}) Bytes().swap(*part);
}

void Http2Request::clear() {
  constexpr size_t kUsualHead = 2 << 10;
  clear_buffer(head_, kUsualHead);
  for (Bytes* part : {&method_, &cookies_, &body_}) clear_buffer(*part, Bytes().capacity());
  body_in_input_ = {};
  target_size_ = head_size_ = stated_length_ = 0;
  fault_.reset();
  has_authority_ = has_head_ = dropped_ = false;
}

}  // namespace tercet::http
