// Whether a guest may make a call, and where that then goes.
#pragma once

#include <optional>
#include <string>

#include "common/spec/spec.h"
#include "gateway/front/allowed_origins.h"
#include "gateway/front/call_transport.h"

namespace tercet::front {

// With "true", the call is made over HTTP/2. The server does not see it.
constexpr ByteView kHttp2Header = "tercet-http2";

struct CallTarget {
  // With one spelling of its origin. Each would get connections of its own.
  std::string url;
  std::optional<std::string> sibling;  // See common/exchange/siblings.h.
  CallTransport::Path path;            // Its views are into the spec.
};

// Whether its replicas have marked it as a webhook, which they do from format 6 on.
bool is_marked_as_webhook(const Request& call);

// `origins` are those of `spec`, and `inherited` is as in a CallHandler.
Result<CallTarget> target_of(const GuestSpec& spec, const AllowedOrigins& origins,
                             const Request& call, std::optional<VirtualTime> inherited = {});

}  // namespace tercet::front
