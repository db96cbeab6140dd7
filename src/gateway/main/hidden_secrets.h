// Takes a guest's secrets out of a call that is shown to a person.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/base/json.h"
#include "common/spec/spec.h"
#include "platform/http/headers.h"

namespace tercet::gateway {

class HiddenSecrets {
 public:
  explicit HiddenSecrets(const GuestSpec& spec) {
    for (const GuestSecret& secret : spec.secrets.value) {
      const Bytes value(absl::StripAsciiWhitespace(secret.value));
      if (secret.kind != GuestSecret::Kind::kForProgram || value.empty()) continue;
      for (const Bytes& spelling : spellings_of(value)) {
        names_.try_emplace(spelling, fmt::format("[secret {}]", secret.name));
      }
    }
  }

  // About the first `most` bytes. The cut never falls inside a secret.
  Bytes in_text(ByteView text, size_t most) const {
    Bytes shown;
    // A secret of one letter may have a name of 64.
    for (size_t at = 0; at < std::min(most, text.size()) && shown.size() < 2 * most;) {
      if (const auto found = longest_at(text.substr(at)); found != names_.end()) {
        shown += found->second;
        at += found->first.size();
      } else {
        shown += text[at++];
      }
    }
    return shown;
  }

  // Credentials go whole, since Basic encodes its secret.
  Bytes in_headers(ByteView headers, size_t most) const {
    Bytes shown;
    while (const auto header = http::take_header(headers)) {
      const bool is_credential = header->is("authorization") || header->is("proxy-authorization");
      http::append_header(shown, header->name, is_credential ? "[hidden]" : header->value);
    }
    return in_text(shown, most);
  }

 private:
  using Names = std::map<Bytes, Bytes, std::less<>>;  // By spelling.

  // A spelling that `text` begins with sorts no later than `text`. If the last such is none, any
  // that is lies within what those two have in common.
  Names::const_iterator longest_at(ByteView text) const {
    for (auto next = names_.upper_bound(text); next != names_.begin();
         next = names_.upper_bound(text)) {
      const Bytes& spelling = (--next)->first;
      if (text.starts_with(spelling)) return next;
      text = text.substr(0, std::ranges::mismatch(text, spelling).in1 - text.begin());
    }
    return names_.end();
  }

  static std::set<Bytes> spellings_of(const Bytes& value) {
    const Bytes quoted = json::print(value), in_json = quoted.substr(1, quoted.size() - 2);
    const Bytes base64 = absl::Base64Escape(value);
    return {value,
            as_in_a_url(value),
            absl::StrReplaceAll(as_in_a_url(value), {{"%20", "+"}}),
            in_json,
            absl::StrReplaceAll(in_json, {{"/", "\\/"}}),
            base64.substr(0, base64.find('=')),
            absl::WebSafeBase64Escape(value),
            to_hex(value),
            absl::AsciiStrToUpper(to_hex(value))};
  }

  static Bytes as_in_a_url(ByteView value) {
    Bytes escaped;
    for (const char byte : value) {
      const bool is_plain =
          absl::ascii_isalnum(byte) || ByteView("-._~").find(byte) != ByteView::npos;
      escaped += is_plain ? Bytes(1, byte) : fmt::format("%{:02X}", static_cast<uint8_t>(byte));
    }
    return escaped;
  }

  Names names_;
};

}  // namespace tercet::gateway
