// Takes a guest's secrets out of a call that is shown to a person.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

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
        names_.emplace_back(spelling, fmt::format("[secret {}]", secret.name));
        longest_ = std::max(longest_, spelling.size());
      }
    }
  }

  // About the first `most` bytes. The cut never falls inside a secret.
  Bytes in_text(ByteView text, size_t most) const {
    text = text.substr(0, most + longest_);
    size_t end = most;
    for (const auto& [value, name] : names_) {
      if (const size_t at = text.rfind(value, most); at != ByteView::npos)
        end = std::max(end, at + value.size());
    }
    return absl::StrReplaceAll(Bytes(text.substr(0, end)), names_);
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

  std::vector<std::pair<Bytes, Bytes>> names_;
  size_t longest_ = 0;
};

}  // namespace tercet::gateway
