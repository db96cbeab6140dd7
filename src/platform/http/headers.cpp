#include "platform/http/headers.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <llhttp.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>

#include "common/exchange/header_lines.h"
#include "platform/http/text.h"

namespace tercet::http {
namespace {

inline ByteView trim(ByteView text) {
  const auto is_blank = [](char letter) { return letter == ' ' || letter == '\t'; };
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

// Takes everything up to `separator` off `text`, and the separator too.
inline ByteView take_until(ByteView& text, char separator) {
  const ByteView part(text.data(), std::min(text.find(separator), text.size()));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

constexpr std::array<bool, 256> kIsOfToken = [] {
  std::array<bool, 256> table{};
  for (const char letter : ByteView("!#$%&'*+-.^_`|~0123456789")) table[letter] = true;
  for (char letter = 'a'; letter <= 'z'; ++letter) table[letter] = table[letter - 'a' + 'A'] = true;
  return table;
}();

// Whether any of eight letters is below the space, or is the one for deletion.
bool has_control(const char* letters) {
  constexpr uint64_t kEach = 0x0101'0101'0101'0101;
  const auto has_below = [](uint64_t word, uint64_t limit) {
    return ((word - limit * kEach) & ~word & 0x80 * kEach) != 0;
  };
  uint64_t word;
  std::memcpy(&word, letters, sizeof word);
  return has_below(word, ' ') || has_below(word ^ 0x7f * kEach, 1);
}

bool is_field_value(ByteView value) {
  while (value.size() >= sizeof(uint64_t) && !has_control(value.data()))
    value.remove_prefix(sizeof(uint64_t));
  return std::ranges::none_of(value, [](unsigned char letter) {
    return (letter < ' ' && letter != '\t') || letter == 0x7f;
  });
}

bool is_hop_by_hop(const Header& header) {
  return header.is("connection") || header.is("content-length") || header.is("expect") ||
         header.is("keep-alive") || header.is("proxy-authenticate") ||
         header.is("proxy-authorization") || header.is("proxy-connection") || header.is("te") ||
         header.is("trailer") || header.is("transfer-encoding") || header.is("upgrade");
}

}  // namespace

bool equal_in_any_case(ByteView left, ByteView right) {
  return left.size() == right.size() &&
         (left.empty() || header_lines::lower(left.back()) == header_lines::lower(right.back())) &&
         (left == right || header_lines::is_named(left, right));
}

std::optional<Header> take_header(ByteView& headers) {
  if (headers.empty()) return std::nullopt;
  ByteView line = take_until(headers, '\n');
  if (line.ends_with('\r')) line.remove_suffix(1);
  const ByteView name = take_until(line, ':');
  return Header{name, trim(line)};
}

std::optional<ByteView> find_header(ByteView headers, ByteView name) {
  while (const auto header = take_header(headers)) {
    if (header->is(name)) return header->value;
  }
  return std::nullopt;
}

void append_header(Bytes& headers, ByteView name, ByteView value) {
  append_all(headers, name, ": ", value, "\r\n");
}

bool lists_token(ByteView value, ByteView token) {
  while (!value.empty()) {
    const ByteView item = take_until(value, ',');
    if (equal_in_any_case(trim(item.substr(0, item.find_first_of(";="))), token)) return true;
  }
  return false;
}

std::optional<ByteView> bearer_token_in(ByteView authorization) {
  if (!equal_in_any_case(take_until(authorization, ' '), "bearer")) return std::nullopt;
  return trim(authorization);
}

std::optional<ByteView> bearer_token(ByteView headers) {
  return bearer_token_in(find_header(headers, "authorization").value_or(""));
}

bool is_token(ByteView text) {
  return !text.empty() &&
         std::ranges::all_of(text, [](unsigned char letter) { return kIsOfToken[letter]; });
}

void append_end_to_end(Bytes& out, ByteView headers, bool (*also_drop)(const Header&)) {
  // Connection may name more headers for this hop. No honest list is long, and a long one would
  // make the work here quadratic.
  constexpr size_t kLongestList = 128;
  const size_t start = out.size();
  std::optional<ByteView> named;
  for (ByteView rest = headers; const auto header = take_header(rest);) {
    if (!named && header->is("connection")) {
      named = header->value.substr(0, kLongestList);
      out.resize(start);  // It may name those before it, so begin again.
      rest = headers;
    }
    const bool drop =
        is_hop_by_hop(*header) || !is_token(header->name) || !is_field_value(header->value) ||
        (named && lists_token(*named, header->name)) || (also_drop && also_drop(*header));
    if (!drop) append_header(out, header->name, header->value);
  }
}

ByteView date_text() {
  thread_local std::time_t second = 0;
  thread_local std::string text;
  if (const std::time_t now = std::time(nullptr); now != second) {
    second = now;
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  }
  return text;
}

ByteView reason_phrase(uint16_t status) {
  static const auto phrases = [] {
    std::array<std::string, 600> table;
#define TERCET_ADD_STATUS(number, name, text) table[number] = #name;
    HTTP_STATUS_MAP(TERCET_ADD_STATUS)
#undef TERCET_ADD_STATUS
    // From llhttp's "NOT_FOUND" to "Not Found".
    for (std::string& phrase : table) {
      std::ranges::replace(phrase, '_', ' ');
      for (size_t at = 1; at < phrase.size() && phrase != "OK"; ++at) {
        if (phrase[at - 1] != ' ') phrase[at] = absl::ascii_tolower(phrase[at]);
      }
    }
    return table;
  }();
  return status < phrases.size() ? ByteView(phrases[status]) : ByteView();
}

}  // namespace tercet::http
