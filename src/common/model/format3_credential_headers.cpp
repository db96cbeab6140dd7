#include "common/model/format3_credential_headers.h"

#include <algorithm>
#include "common/exchange/header_lines.h"

namespace tercet {
namespace {

using header_lines::is_named, header_lines::lower, header_lines::take_until;

// Every API has a name of its own for its key, but nearly all of them end in one of these.
constexpr ByteView kEndings[] = {
    "auth", "authentication", "authorization", "cookie",  "credential", "credentials", "jwt",
    "key",  "password",       "secret",        "session", "session-id", "token"};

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

bool has_usual_ending(ByteView name) {
  return name.size() >= 2 && (kEndingBits & bit_of(name)) != 0 &&
         std::ranges::any_of(kEndings, [&](ByteView ending) {
           return name.size() >= ending.size() &&
                  is_named(name.substr(name.size() - ending.size()), ending);
         });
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
