#include "platform/http/lax_response.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "platform/http/headers.h"

namespace tercet::http {
namespace {

ByteView without_blanks(ByteView text) {
  constexpr ByteView kBlanks = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

// Takes the separator too.
ByteView take_before(ByteView& text, ByteView separators) {
  const ByteView part = text.substr(0, text.find_first_of(separators));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  return part;
}

// The reason phrase is dropped, since nothing reads it.
Bytes tidy_status_line(ByteView line) {
  line = without_blanks(line);
  Bytes version(take_before(line, " \t"));
  absl::AsciiStrToUpper(&version);
  line = without_blanks(line);
  return fmt::format("{} {} \r\n", version, line.substr(0, line.find_first_not_of("0123456789")));
}

// One line for each header, with blanks in place of control characters.
Bytes unfold(ByteView lines) {
  Bytes unfolded;
  while (!lines.empty()) {
    const ByteView line = take_before(lines, "\n");
    const ByteView text = without_blanks(line);
    if (text.empty()) continue;
    if (absl::ascii_isblank(line.front()) && !unfolded.empty()) unfolded.back() = ' ';
    for (const char each : text) unfolded += absl::ascii_iscntrl(each) && each != '\t' ? ' ' : each;
    unfolded += '\n';
  }
  return unfolded;
}

}  // namespace

Bytes tidy_head(ByteView head) {
  Bytes tidy = tidy_status_line(take_before(head, "\n"));
  const Bytes lines = unfold(head);
  const bool is_chunked =
      lists_token(find_header(lines, "transfer-encoding").value_or(""), "chunked");
  std::optional<ByteView> length;
  bool is_in_doubt = false;
  for (ByteView rest = lines; std::optional<Header> header = take_header(rest);) {
    header->name = without_blanks(header->name);
    const bool is_length = header->is("content-length");
    if (!is_token(header->name) || (is_length && is_chunked)) {
      is_in_doubt = true;
    } else if (!is_length || header->value.empty()) {
      append_header(tidy, header->name, header->value);
    } else {
      for (ByteView list = header->value; !list.empty();) {
        const ByteView item = without_blanks(take_before(list, ","));
        if (std::exchange(length, item) != item) append_header(tidy, header->name, item);
      }
    }
  }
  if (is_in_doubt) append_header(tidy, "Connection", "close");
  return tidy + "\r\n";
}

Bytes tidy_chunk_size(ByteView line) {
  ByteView size = without_blanks(line.substr(0, line.find(';')));
  if (size.empty()) return Bytes(line);
  while (size.size() > 1 && size.front() == '0') size.remove_prefix(1);
  return Bytes(size) + "\r\n";
}

}  // namespace tercet::http
