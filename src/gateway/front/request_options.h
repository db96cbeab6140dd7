// What a request's headers ask of the gateway itself, found in one pass over them.
#pragma once

#include <optional>

#include "common/base/bytes.h"
#include "common/base/result.h"

namespace tercet::front {

// Its views are into the headers.
class RequestOptions {
 public:
  explicit RequestOptions(ByteView headers);

  // Empty if there is none. It may lie in `scratch`.
  Result<ByteView> parse_key(Bytes& scratch) const;

  std::optional<ByteView> token;  // See http::bearer_token().
  bool respond_async = false;
  bool has_await = false;  // See await_headers.h.

 private:
  ByteView key_;
  size_t keys_ = 0;
};

}  // namespace tercet::front
