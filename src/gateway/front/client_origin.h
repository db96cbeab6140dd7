// Tells a guest its client's address, and the scheme and the host at which that client called it.
// A guest may count attempts by the first and build links from the second, so no client can supply
// its own.
#pragma once

#include <absl/strings/ascii.h>

#include "common/exchange/exchange.h"
#include "platform/http/headers.h"
#include "platform/os/address.h"

namespace tercet::front {

// Every release lets a name that ends in Client-IP change on a retry: see retry_rules.cpp.
constexpr ByteView kClientIpHeader = "Tercet-Client-IP";
constexpr ByteView kForwardedByTercet = "by=_tercet";  // In a Forwarded header (RFC 7239).

// A guest's parser may ignore case and spaces, and undo quotes and their escapes.
inline bool is_forwarded_by_tercet(ByteView value) {
  Bytes plain = absl::AsciiStrToLower(Bytes(value));
  std::erase_if(plain, [](char each) { return ByteView("\"\\ \t").find(each) != ByteView::npos; });
  return plain.find(kForwardedByTercet) != Bytes::npos;
}

inline bool is_client_origin(const http::Header& header) {
  return header.is(kClientIpHeader) ||
         (header.is("forwarded") && is_forwarded_by_tercet(header.value));
}

struct ClientOrigin {
  ByteView ip;
  ByteView host_name;  // Empty unless the request came by the guest's own.
  bool is_secure = false;

  // Adds its lines to a request's `headers`, but leaves out any that does not fit.
  void append_to(Bytes& headers) const {
    const auto append = [&](ByteView name, ByteView value) {
      const size_t size = headers.size();
      http::append_header(headers, name, value);
      if (headers.size() > kMaxHeaders) headers.resize(size);
    };
    if (!host_name.empty()) append("Forwarded", forwarded(headers));
    append(kClientIpHeader, ip);
  }

 private:
  Bytes forwarded(ByteView headers) const {
    const Bytes scheme =
        is_secure || http::find_header(headers, "x-forwarded-proto") == "https" ? "https" : "http";
    const auto origin =
        net::parse_origin(scheme + "://" + Bytes(http::find_header(headers, "host").value_or("")));
    return fmt::format("{};proto={};host=\"{}\"", kForwardedByTercet, scheme,
                       origin ? origin->text().substr(scheme.size() + 3) : Bytes(host_name));
  }
};

}  // namespace tercet::front
