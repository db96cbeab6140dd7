#include "guest/replica/credential_headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

namespace tercet::replica {
namespace {

// Every API has a name of its own for its key, but nearly all of them end in one of these.
constexpr absl::string_view kEndings[] = {
    "auth", "authentication", "authorization", "cookie",  "credential", "credentials", "jwt",
    "key",  "password",       "secret",        "session", "session-id", "token"};

absl::string_view text_of(ByteView view) { return {view.data(), view.size()}; }

bool is_named(ByteView name, ByteView other) {
  return absl::EqualsIgnoreCase(text_of(name), text_of(other));
}

// Takes everything up to `separator` off `text`, and the separator too. Returns it without blanks.
ByteView take_until(ByteView& text, char separator) {
  const ByteView part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(part.size() + 1, text.size()));
  const absl::string_view trimmed = absl::StripAsciiWhitespace(text_of(part));
  return {trimmed.data(), trimmed.size()};
}

}  // namespace

bool CredentialHeaders::contains(ByteView name) const {
  const auto is_it = [&](ByteView other) { return is_named(name, other); };
  // The key itself may be quoted in one attempt and bare in the next.
  if (is_it("idempotency-key") || std::ranges::any_of(ignored_, is_it)) return false;
  return std::ranges::any_of(added_, is_it) ||
         std::ranges::any_of(kEndings, [&](absl::string_view ending) {
           return absl::EndsWithIgnoreCase(text_of(name), ending);
         });
}

std::vector<CredentialHeaders::Credential> CredentialHeaders::find_in(ByteView headers) const {
  std::vector<Credential> found;
  while (!headers.empty()) {
    const ByteView name = take_until(headers, ':');
    ByteView value = take_until(headers, '\n');
    if (!contains(name)) continue;
    const char separator = is_named(name, "cookie") ? ';' : '\n';
    while (!value.empty()) found.push_back({name, take_until(value, separator)});
  }
  return found;
}

}  // namespace tercet::replica
