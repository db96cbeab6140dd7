// Header blocks, which are always zero or more lines of "Name: value\r\n".
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/bytes.h"

namespace tercet::http {

bool equal_in_any_case(ByteView left, ByteView right);

struct Header {
  ByteView name;
  ByteView value;  // Without the blanks around it.

  // Each line is compared with many names, and nearly all have another length.
  bool is(ByteView other_name) const {
    return name.size() == other_name.size() && equal_in_any_case(name, other_name);
  }
};

// Takes the first line off `headers`. Empty at their end.
std::optional<Header> take_header(ByteView& headers);
// The first with this name, in any case.
std::optional<ByteView> find_header(ByteView headers, ByteView name);
void append_header(Bytes& headers, ByteView name, ByteView value);

// Whether a comma-separated value has this item, in any case and with any parameters.
bool lists_token(ByteView value, ByteView token);
// The token of "Authorization: Bearer TOKEN".
std::optional<ByteView> bearer_token(ByteView headers);
// The same, from that header's value.
std::optional<ByteView> bearer_token_in(ByteView authorization);

bool is_token(ByteView text);

// Appends the lines that may be passed on to the next hop. Lines about the connection or the
// body's framing are left out, as are malformed ones and those that `also_drop` picks, so that
// this makes any bytes safe to send.
void append_end_to_end(Bytes& out, ByteView headers, bool (*also_drop)(const Header&) = nullptr);

ByteView reason_phrase(uint16_t status);
inline bool can_have_body(uint16_t status) { return status != 204 && status != 304; }
// A handler may leave the body out for a HEAD. A length of zero would then say that it is empty.
inline bool has_length(uint16_t status, ByteView body, bool is_for_head) {
  return can_have_body(status) && !(is_for_head && body.empty());
}
// The value of a Date header, for now.
ByteView date_text();

}  // namespace tercet::http
