#include "common/model/format3_checked_key.h"

#include <algorithm>
#include <bit>

#include "common/model/fingerprinter.h"
#include "common/model/format3_credential_headers.h"

namespace tercet {

Bytes CheckedKey::print_of(const GuestSpec& spec, ByteView headers) {
  const Format first = spec.first_revision ? spec.first_revision->format : spec.format;
  // A backup of any format may have such records.
  const Bytes inherited = from_hex(spec.inherited_key_seed.value);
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
