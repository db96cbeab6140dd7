// The headers of a response, as the guest that made the call gets them.
#pragma once

#include "common/exchange/await_headers.h"
#include "common/exchange/retry_rules.h"
#include "platform/http/headers.h"

namespace tercet::front {

// A guest that has charged a card may pass a shipper's 429 on as its own reply. That the shipper
// did nothing must not then read as the guest's word that it did nothing, which frees the client's
// key.
inline Bytes headers_of_result(const Response& response, bool (*is_left_out)(const http::Header&)) {
  Bytes all, headers;
  http::append_end_to_end(all, response.headers, is_left_out);
  http::append_end_to_end(headers, all, [](const http::Header& header) {
    return header.is(kNothingDoneHeader) || is_await_header(header.name);
  });
  return headers;
}

}  // namespace tercet::front
