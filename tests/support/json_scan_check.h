// Holds the host's JSON scanner to a second parser, nlohmann's.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <nlohmann/json.hpp>

#include "guest/json/scanner.h"

namespace tercet::guest {

// What a guest would build from the token at `index`.
inline nlohmann::json value_of_token(ByteView text, const JsonScan& scan, size_t index) {
  const JsonToken& token = scan.tokens.at(index);
  nlohmann::json list;
  switch (token.kind) {
    case JsonToken::kNull:
      return nullptr;
    case JsonToken::kFalse:
      return false;
    case JsonToken::kTrue:
      return true;
    case JsonToken::kInteger:
      return static_cast<int64_t>(token.value);
    case JsonToken::kNumber:
      return std::bit_cast<double>(token.value);
    case JsonToken::kAscii:
      return text.substr(token.start + 1, token.size - 2);
    case JsonToken::kString:
      return scan.strings.substr(token.value & UINT32_MAX, token.value >> 32);
    case JsonToken::kArray:
      list = nlohmann::json::array();
      for (size_t at = index + 1; at < token.next; at = scan.tokens.at(at).next) {
        list.push_back(value_of_token(text, scan, at));
      }
      break;
    case JsonToken::kObject:
      list = nlohmann::json::object();
      for (size_t at = index + 1; at < token.next; at = scan.tokens.at(at + 1).next) {
        list[value_of_token(text, scan, at).get<std::string>()] =
            value_of_token(text, scan, at + 1);
      }
  }
  return list;
}

inline bool is_right_token(ByteView text, const JsonScan& scan, size_t index) {
  const JsonToken& token = scan.tokens[index];
  const ByteView source = text.substr(token.start, token.size);
  const nlohmann::json wanted = nlohmann::json::parse(source, nullptr, /*allow_exceptions=*/false);
  if (wanted.is_discarded() || value_of_token(text, scan, index) != wanted) return false;
  if (source.front() <= ' ' || source.back() <= ' ') return false;
  uint64_t value = token.value;
  if (token.kind == JsonToken::kInteger)
    return source == std::to_string(static_cast<int64_t>(value));
  if (token.kind == JsonToken::kNumber) {
    value = std::bit_cast<uint64_t>(std::strtod(Bytes(source).c_str(), nullptr));
  } else if (token.kind == JsonToken::kAscii) {
    value = 0;
    std::memcpy(&value, &source[1], std::min(source.size() - 2, sizeof value));
  } else if (token.kind >= JsonToken::kArray) {
    value = 0;
    for (size_t at = index + 1; at < token.next; at = scan.tokens[at].next) ++value;
    if (token.kind == JsonToken::kObject) value /= 2;
  }
  return value == token.value;
}

// Whether `text` is JSON, and `scan` is exactly what it holds.
inline bool is_right_scan(ByteView text, const JsonScan& scan) {
  for (size_t index = 0; index < scan.tokens.size(); ++index) {
    if (!is_right_token(text, scan, index)) return false;
  }
  // nlohmann's parser takes a zero byte for the end of the text.
  return scan.tokens.at(0).next == scan.tokens.size() && text.find('\0') == ByteView::npos &&
         nlohmann::json::accept(text) &&
         nlohmann::json::parse(text) == value_of_token(text, scan, 0);
}

}  // namespace tercet::guest
