#include "guest/replica/key.h"

#include <absl/strings/ascii.h>
#include <sodium.h>

namespace tercet::replica {
namespace {

// Without a branch or a table, so that a loop over it is done sixteen characters at a time.
bool is_hex_digit(uint8_t c) {
  return static_cast<uint8_t>(c - '0') < 10 || static_cast<uint8_t>((c | 0x20) - 'a') < 6;
}

int value_of_digit(char c) { return (c & 0xf) + 9 * (c >> 6 & 1); }

guest::Secret derive(const GuestSpec& spec, ByteView inherited_seed, ByteView purpose) {
  return guest::derive_secret(inherited_seed.empty() ? first_key_seed(spec) : Bytes(inherited_seed),
                              purpose);
}

}  // namespace

// The form is TTTTTTTT-TTTT-7xxx-Vxxx-xxxxxxxxxxxx, where T is the timestamp and V the variant.
Stamp stamp_of(ByteView key) {
  constexpr size_t kSize = 36, kDashes = 4, kStampEnd = 13;
  if (key.size() != kSize || key[8] != '-' || key[13] != '-' || key[14] != '7' || key[18] != '-' ||
      value_of_digit(key[19]) >> 2 != 0b10 || key[23] != '-') {
    return kNoStamp;
  }
  uint8_t digits = 0;
  for (size_t i = 0; i < 32; ++i) digits += is_hex_digit(key[i]) ? 1 : 0;
  for (size_t i = 32; i < kSize; ++i) digits += is_hex_digit(key[i]) ? 1 : 0;
  if (digits != kSize - kDashes) return kNoStamp;

  Stamp stamp = 0;
  for (size_t i = 0; i < kStampEnd; ++i) {
    if (i != 8) stamp = stamp << 4 | value_of_digit(key[i]);
  }
  return stamp;
}

Bytes first_key_seed(const GuestSpec& spec) {
  const guest::Secret secret = guest::derive_secret(spec.seed, "keys");
  return {secret.begin(), secret.end()};
}

KeyHasher::KeyHasher(const GuestSpec& spec, ByteView inherited_seed)
    : name_secret_(derive(spec, inherited_seed, "idempotency keys")),
      fingerprinter_(derive(spec, inherited_seed, "fingerprints")),
      credential_headers_(spec) {}

Key KeyHasher::operator()(const ClientInput& input) const {
  const Request& request = input.request;
  Key key{.fingerprint = fingerprinter_({request.method, request.target, request.body}),
          .credentials = hash_credentials(request.headers),
          .stamp = stamp_of(input.key)};
  static_assert(sizeof key.name == crypto_shorthash_siphashx24_BYTES);
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&key.name),
                              reinterpret_cast<const unsigned char*>(input.key.data()),
                              input.key.size(), name_secret_.data());
  return key;
}

// A sum, so that the order of the headers does not matter.
uint64_t KeyHasher::hash_credentials(ByteView headers) const {
  uint64_t sum = 0;
  credential_headers_.find_in(headers, [&](ByteView header, ByteView value) {
    sum += fingerprinter_({absl::AsciiStrToLower({header.data(), header.size()}), value});
  });
  return sum;
}

}  // namespace tercet::replica
