#include "guest/replica/key.h"

#include <absl/strings/ascii.h>
#include <sodium.h>

namespace tercet::replica {
namespace {

const unsigned char* bytes_of(ByteView view) {
  return reinterpret_cast<const unsigned char*>(view.data());
}

}  // namespace

Stamp stamp_of(ByteView key) {
  // T is a digit of the timestamp, V one of the variant, and x any other.
  constexpr ByteView kForm = "TTTTTTTT-TTTT-7xxx-Vxxx-xxxxxxxxxxxx";
  if (key.size() != kForm.size()) return kNoStamp;
  Stamp stamp = 0;
  bool matches = true;
#pragma GCC unroll 36
  for (size_t i = 0; i < kForm.size(); ++i) {
    const int digit = (key[i] & 0xf) + 9 * (key[i] >> 6 & 1);
    matches &= absl::ascii_isalpha(kForm[i]) ? absl::ascii_isxdigit(key[i]) : key[i] == kForm[i];
    if (kForm[i] == 'T') stamp = stamp << 4 | digit;
    if (kForm[i] == 'V') matches &= digit >> 2 == 0b10;
  }
  return matches ? stamp : kNoStamp;
}

Key KeyHasher::operator()(const ClientInput& input) const {
  const Request& request = input.request;
  const uint64_t parts[] = {hash(request.method), hash(request.target), hash(request.body)};
  Key key{.fingerprint = hash({reinterpret_cast<const char*>(parts), sizeof parts}),
          .credentials = hash_credentials(request.headers),
          .stamp = stamp_of(input.key)};
  static_assert(sizeof key.name == crypto_shorthash_siphashx24_BYTES);
  crypto_shorthash_siphashx24(reinterpret_cast<unsigned char*>(&key.name), bytes_of(input.key),
                              input.key.size(), secret_.data() + crypto_shorthash_KEYBYTES);
  return key;
}

// A sum, so that the order of the headers does not matter.
uint64_t KeyHasher::hash_credentials(ByteView headers) const {
  uint64_t sum = 0;
  for (const auto& [header, value] : credential_headers_.find_in(headers)) {
    const uint64_t parts[] = {hash(absl::AsciiStrToLower({header.data(), header.size()})),
                              hash(value)};
    sum += hash({reinterpret_cast<const char*>(parts), sizeof parts});
  }
  return sum;
}

uint64_t KeyHasher::hash(ByteView bytes) const {
  uint64_t result;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&result), bytes_of(bytes), bytes.size(),
                   secret_.data());
  return result;
}

}  // namespace tercet::replica
