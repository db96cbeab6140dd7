#include "guest/replica/key.h"

#include <absl/strings/ascii.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>

#include "common/model/checked_key.h"
#include "guest/process/message_rules.h"

namespace tercet::replica {
namespace {

Bytes key_seed(const GuestSpec& spec, ByteView inherited_seed) {
  return inherited_seed.empty() ? first_key_seed(spec) : Bytes(inherited_seed);
}

}  // namespace

KeyHasher::KeyHasher(const GuestSpec& spec, ByteView inherited_seed)
    : name_secret_(derive_secret(key_seed(spec, inherited_seed), "idempotency keys")),
      fingerprinter_(fingerprinter_of_keys(key_seed(spec, inherited_seed))),
      credential_headers_(spec) {
  credential_headers_.find_in("authorization: any\n",
                              [&](ByteView, ByteView) { compares_tokens_ = true; });
}

Key KeyHasher::operator()(const ClientInput& input, Format format) const {
  const Request& request = input.request;
  const auto [name, checked_token] = CheckedKey::split(input.key);
  const Credentials shown = credentials_in(request.headers, format);
  Key key{.fingerprint = fingerprinter_({request.method, request.target, request.body}),
          .credentials = shown.others,
          .stamp = stamp_of(name)};
  if (!shown.token_hash.empty()) key.credentials += of_token(shown.token_hash);
  if (!checked_token.empty() && compares_tokens_ && format >= Format::kThird)
    key.credentials += of_checked_token();
  static_assert(sizeof key.name == crypto_shorthash_siphashx24_BYTES);
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&key.name),
                              reinterpret_cast<const unsigned char*>(name.data()), name.size(),
                              name_secret_.data());
  return key;
}

// Whoever shows a token that has been checked may also have what was asked for without one, as
// earlier formats recorded a checked request so.
std::vector<uint64_t> KeyHasher::former_credentials(const ClientInput& input,
                                                    std::span<const Bytes> checked_tokens) const {
  const Credentials shown = credentials_in(input.request.headers, Format::kThird);
  if (const ByteView checked = CheckedKey::split(input.key).token; !checked.empty()) {
    std::vector<uint64_t> former{shown.others};
    const auto add_unchecked = [&](ByteView token) {
      for (const uint64_t part : unchecked_credentials(token))
        former.push_back(shown.others + part);
    };
    add_unchecked(checked);
    // Its own may have replaced the one with which the check was turned on.
    for (const Bytes& token : checked_tokens) add_unchecked(token);
    return former;
  }
  if (shown.token_hash.empty()) return {};
  std::vector<uint64_t> former{shown.others + shown.plain_token};
  if (std::ranges::count(checked_tokens, ByteView(shown.token_hash), CheckedKey::hash_in) > 0) {
    former.insert(former.end(), {shown.others, shown.others + of_checked_token()});
  }
  return former;
}

std::vector<uint64_t> KeyHasher::unchecked_credentials(ByteView token) const {
  const uint64_t by_hash = of_token(CheckedKey::hash_in(token));
  if (token.size() != CheckedKey::kHashSize + CheckedKey::kPrintSize) return {by_hash};
  uint64_t print;
  std::memcpy(&print, &token[CheckedKey::kHashSize], sizeof print);
  return {by_hash, print};
}

KeyHasher::Credentials KeyHasher::credentials_in(ByteView headers, Format format) const {
  constexpr ByteView kScheme = "bearer ";
  Credentials found;
  credential_headers_.find_in(headers, [&](ByteView header, ByteView value) {
    const std::string name = absl::AsciiStrToLower({header.data(), header.size()});
    const uint64_t hash = fingerprinter_({name, value});
    if (format >= Format::kThird && name == "authorization" && found.token_hash.empty() &&
        guest::same_name(value.substr(0, kScheme.size()), kScheme)) {
      found.plain_token = hash;
      found.token_hash = sha256(value.substr(value.find_first_not_of(" \t", kScheme.size())));
    } else {
      found.others += hash;
    }
  });
  return found;
}

}  // namespace tercet::replica
