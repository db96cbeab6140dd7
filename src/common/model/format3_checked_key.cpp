#include "common/model/format3_checked_key.h"

#include <algorithm>
#include <bit>

#include "common/model/fingerprinter.h"
#include "common/model/format3_credential_headers.h"

namespace tercet {
namespace {

constexpr ByteView kSeedHeader = "Upgrade: tercet-seed/";

}  // namespace

Bytes ToldSeed::as_header() const {
  return Bytes(kSeedHeader) + to_hex(own_seed) + to_hex(inherited_seed) + "\r\n";
}

std::optional<ToldSeed> ToldSeed::in(const Reply& reply) {
  constexpr size_t kDigits = 2 * sizeof(Secret);
  // A replayed one may have come with a backup, which anybody can write.
  if (reply.replayed || !reply.response.headers.starts_with(kSeedHeader)) return std::nullopt;
  const ByteView both = reply.response.headers.substr(kSeedHeader.size());
  if (both.size() < 2 * kDigits) return std::nullopt;
  return ToldSeed{from_hex(both.substr(0, kDigits)), from_hex(both.substr(kDigits, kDigits))};
}

Bytes CheckedKey::print_of(const GuestSpec& spec, ByteView headers, ByteView told_seed) {
  const Format first = spec.first_revision ? spec.first_revision->format : spec.format;
  // A backup of any format may have such records. But an earlier format left a restored guest's
  // secret in its state alone.
  const Bytes inherited =
      told_seed.empty() ? from_hex(spec.inherited_key_seed.value) : Bytes(told_seed);
  if (spec.origin.empty() ? first >= Format::kThird : inherited.empty()) return {};

  constexpr ByteView kName = "authorization";
  const auto is_same = [](char sent, char lower) { return (sent | 0x20) == lower; };
  const Fingerprinter fingerprint =
      fingerprinter_of_keys(spec.origin.empty() ? first_key_seed(spec) : inherited);
  uint64_t sum = 0;
  CredentialHeaders(spec).find_in(headers, [&](ByteView name, ByteView value) {
    if (std::ranges::equal(name, kName, is_same)) sum += fingerprint({kName, value});
  });
  const auto bytes = std::bit_cast<std::array<char, kPrintSize>>(sum);
  return {bytes.begin(), bytes.end()};
}

}  // namespace tercet
