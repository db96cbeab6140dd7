// Reads the header lines of a Request or a Response, where a replica must read them as a gateway
// does.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"

namespace tercet::header_lines {

constexpr char lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c | 0x20) : c; }

inline bool is_named(ByteView name, ByteView other) {
  return std::ranges::equal(name, other, {}, lower, lower);
}

// Takes everything up to `separator` off `text`, and the separator too. Returns it without blanks.
inline ByteView take_until(ByteView& text, char separator) {
  const auto is_blank = [](char c) { return c == ' ' || (c >= '\t' && c <= '\r'); };
  ByteView part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  while (!part.empty() && is_blank(part.front())) part.remove_prefix(1);
  while (!part.empty() && is_blank(part.back())) part.remove_suffix(1);
  return part;
}

}  // namespace tercet::header_lines
