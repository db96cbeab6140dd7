#include "gateway/front/request_options.h"

#include "common/exchange/await_headers.h"
#include "gateway/front/idempotency_key.h"
#include "platform/http/headers.h"

namespace tercet::front {

RequestOptions::RequestOptions(ByteView headers) {
  bool has_authorization = false;
  while (const auto header = http::take_header(headers)) {
    if (header->is("idempotency-key")) {
      if (keys_++ == 0) key_ = header->value;
    } else if (header->is("authorization")) {
      if (!std::exchange(has_authorization, true)) token = http::bearer_token_in(header->value);
    } else if (header->is("prefer")) {
      respond_async |= http::lists_token(header->value, "respond-async");
    } else {
      has_await |= is_await_header(header->name);
    }
  }
}

Result<ByteView> RequestOptions::parse_key(Bytes& scratch) const {
  if (keys_ == 0) return ByteView();
  Result<ByteView> key = parse_idempotency_key(key_, scratch);
  if (key && keys_ > 1) return fail("Send only one Idempotency-Key");
  return key;
}

}  // namespace tercet::front
