// Tells a guest the scheme and the host at which its client called it, in a Forwarded header
// (RFC 7239). A guest may build links from that, so no client can supply its own.
#pragma once

#include "common/exchange/exchange.h"
#include "platform/http/headers.h"
#include "platform/os/address.h"

namespace tercet::front {

constexpr ByteView kForwardedByTercet = "by=_tercet";

inline bool is_client_origin(const http::Header& header) {
  return header.is("forwarded") && header.value.find(kForwardedByTercet) != ByteView::npos;
}

// `host_name` is empty unless the request came by the guest's own. The view may be into `scratch`.
inline ByteView with_client_origin(ByteView headers, ByteView host_name, bool is_secure,
                                   Bytes& scratch) {
  if (host_name.empty() && headers.find(kForwardedByTercet) == ByteView::npos) [[likely]]
    return headers;
  scratch.clear();
  http::append_end_to_end(scratch, headers, is_client_origin);
  if (host_name.empty()) return scratch;

  is_secure |= http::find_header(headers, "x-forwarded-proto") == "https";
  const Bytes scheme = is_secure ? "https" : "http";
  const auto origin =
      net::parse_origin(scheme + "://" + Bytes(http::find_header(headers, "host").value_or("")));
  const Bytes line =
      fmt::format("Forwarded: {};proto={};host=\"{}\"\r\n", kForwardedByTercet, scheme,
                  origin ? origin->text().substr(scheme.size() + 3) : Bytes(host_name));
  if (scratch.size() + line.size() <= kMaxHeaders) scratch += line;
  return scratch;
}

}  // namespace tercet::front
