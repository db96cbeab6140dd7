#include "common/model/credential_headers.h"

#include <algorithm>

namespace tercet {
namespace {

// Every API has a name of its own for its key, but nearly all of them end in one of these.
constexpr ByteView kEndings[] = {
    "auth", "authentication", "authorization", "cookie",  "credential", "credentials", "jwt",
    "key",  "password",       "secret",        "session", "session-id", "token"};

constexpr char lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c | 0x20) : c; }
bool is_blank(char c) { return c == ' ' || (c >= '\t' && c <= '\r'); }

// A bit for the last two letters of each ending, which clears most names without reading the list.
constexpr uint64_t bit_of(ByteView name) {
  return uint64_t{1} << static_cast<uint8_t>(5 * lower(name.end()[-2]) + lower(name.back())) % 64;
}
constexpr uint64_t kEndingBits = [] {
  uint64_t bits = 0;
  for (const ByteView ending : kEndings) bits |= bit_of(ending);
  return bits;
}();
static_assert((kEndingBits & bit_of("content-type")) == 0);

bool is_named(ByteView name, ByteView other) {
  return std::ranges::equal(name, other, {}, lower, lower);
}

bool has_usual_ending(ByteView name) {
  return name.size() >= 2 && (kEndingBits & bit_of(name)) != 0 &&
         std::ranges::any_of(kEndings, [&](ByteView ending) {
           return name.size() >= ending.size() &&
                  is_named(name.substr(name.size() - ending.size()), ending);
         });
}

// Takes everything up to `separator` off `text`, and the separator too. Returns it without blanks.
ByteView take_until(ByteView& text, char separator) {
  ByteView part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  while (!part.empty() && is_blank(part.front())) part.remove_prefix(1);
  while (!part.empty() && is_blank(part.back())) part.remove_suffix(1);
  return part;
}

}  // namespace

bool CredentialHeaders::contains(ByteView name) const {
  const auto is_it = [&](ByteView other) { return is_named(name, other); };
  // The key itself may be quoted in one attempt and bare in the next.
  if (is_it("idempotency-key")) return false;
  for (const std::string& ignored : ignored_) {
    if (is_it(ignored)) return false;
  }
  for (const std::string& added : added_) {
    if (is_it(added)) return true;
  }
  return has_usual_ending(name);
}

void CredentialHeaders::find_in(
    ByteView headers, absl::FunctionRef<void(ByteView name, ByteView value)> found) const {
  while (!headers.empty()) {
    const ByteView name = take_until(headers, ':');
    ByteView value = take_until(headers, '\n');
    if (!contains(name)) continue;
    const char separator = is_named(name, "cookie") ? ';' : '\n';
    while (!value.empty()) found(name, take_until(value, separator));
  }
}

}  // namespace tercet
