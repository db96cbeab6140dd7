// The headers by which a program leaves a request for its host to answer from the store. See
// guest/work/awaiting_requests.h.
//
// Whoever can put one into a reply can read any key of that store, and programs pass headers on. So
// gateways refuse a client's request that has one, and take them off calls and their results.
#pragma once

#include "common/exchange/header_lines.h"

namespace tercet {

constexpr ByteView kAwaitHeader = "tercet-await";
constexpr ByteView kAwaitStatusHeader = "tercet-await-status";

inline bool is_await_header(ByteView name) {
  return header_lines::is_named(name, kAwaitHeader) ||
         header_lines::is_named(name, kAwaitStatusHeader);
}

// It is quick, since every request and reply is asked.
inline bool has_await_header(ByteView headers) {
  while (headers.size() > kAwaitHeader.size()) {
    if (header_lines::lower(headers.front()) == kAwaitHeader.front() &&
        is_await_header(headers.substr(0, headers.find(':'))))
      return true;
    headers.remove_prefix(std::min(headers.find('\n'), headers.size() - 1) + 1);
  }
  return false;
}

}  // namespace tercet
