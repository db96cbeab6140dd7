// The headers of a response, as the guest that made the call gets them.
#pragma once

#include "common/exchange/retry_rules.h"
#include "platform/http/headers.h"

namespace tercet::front {

// A guest that has charged a card may pass a shipper's 429 on as its own reply. That the shipper
// did nothing must not then read as the guest's word that it did nothing, which frees the client's
// key. `format` is that of the guest's settings, and its log's is no older.
inline Bytes headers_of_result(const Response& response, Format format,
                               bool (*is_left_out)(const http::Header&)) {
  Bytes all, headers;
  http::append_end_to_end(all, response.headers, is_left_out);
  http::append_end_to_end(headers, all,
                          [](const http::Header& header) { return header.is(kNothingDoneHeader); });
  if (!says_nothing_was_done({response.status, headers}, std::max(format, Format::kFourth)))
    return headers;
  Bytes harmless = "Cache-Control: no-cache\r\n";
  http::append_end_to_end(harmless, headers,
                          [](const http::Header& header) { return header.is("cache-control"); });
  return harmless;
}

}  // namespace tercet::front
