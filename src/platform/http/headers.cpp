#include "platform/http/headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/chrono.h>
#include <llhttp.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "platform/http/text.h"

namespace tercet::http {
namespace {

constexpr ByteView kHopByHop[] = {"connection",
                                  "content-length",
                                  "expect",
                                  "keep-alive",
                                  "proxy-authenticate",
                                  "proxy-authorization",
                                  "proxy-connection",
                                  "te",
                                  "trailer",
                                  "transfer-encoding",
                                  "upgrade"};

ByteView trim(ByteView text) {
  const auto is_blank = [](char letter) { return letter == ' ' || letter == '\t'; };
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

// Takes everything up to `separator` off `text`, and the separator too.
ByteView take_until(ByteView& text, char separator) {
  const ByteView part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

bool equal_in_any_case(ByteView left, ByteView right) {
  return left.size() == right.size() &&
         absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
}

// It does not stop early, so that the compiler can take many letters at once.
bool is_field_value(ByteView value) {
  unsigned char bad = 0;
  for (const unsigned char letter : value) {
    bad |= ((letter < ' ') & (letter != '\t')) | (letter == 0x7f);
  }
  return !bad;
}

bool is_hop_by_hop(const Header& header) {
  return std::ranges::any_of(kHopByHop, [&](ByteView name) { return header.is(name); });
}

}  // namespace

bool Header::is(ByteView other_name) const { return equal_in_any_case(name, other_name); }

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

std::optional<ByteView> bearer_token(ByteView headers) {
  ByteView value = find_header(headers, "authorization").value_or("");
  if (!equal_in_any_case(take_until(value, ' '), "bearer")) return std::nullopt;
  return trim(value);
}

bool is_token(ByteView text) {
  return !text.empty() && std::ranges::all_of(text, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' ||
           ByteView("!#$%&'*+.^_`|~").find(letter) != ByteView::npos;
  });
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

ByteView date_line() {
  thread_local std::time_t second = 0;
  thread_local std::string line;
  if (const std::time_t now = std::time(nullptr); now != second) {
    second = now;
    line = fmt::format("Date: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(now));
  }
  return line;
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
