#include "guest/replica/format3_callers.h"

#include <absl/strings/ascii.h>
#include <cstring>
#include "common/model/format3_checked_key.h"
#include "guest/process/message_rules.h"

namespace tercet::replica {

Format3Callers::Parts Format3Callers::parts_of(ByteView headers) const {
  constexpr ByteView kScheme = "bearer ";
  Parts found;
  bool has_token = false;
  credential_headers_.find_in(headers, [&](ByteView header, ByteView value) {
    const std::string name = absl::AsciiStrToLower({header.data(), header.size()});
    const uint64_t hash = hasher_.fingerprint({name, value});
    if (name == "authorization" && !has_token &&
        guest::same_name(value.substr(0, kScheme.size()), kScheme)) {
      found.plain_token = hash;
      has_token = true;
    } else {
      found.headers += hash;
    }
  });
  return found;
}

std::vector<uint64_t> Format3Callers::unchecked_credentials(ByteView token) const {
  const uint64_t by_hash = hasher_.of_token(CheckedKey::hash_in(token));
  if (token.size() != CheckedKey::kHashSize + CheckedKey::kPrintSize) return {by_hash};
  uint64_t print;
  std::memcpy(&print, &token[CheckedKey::kHashSize], sizeof print);
  return {by_hash, print};
}

}  // namespace tercet::replica
