// An idempotency key and its request, boiled down to a fixed size.
#pragma once

#include <absl/hash/hash.h>

#include <cstdint>
#include <span>
#include <vector>

#include "common/base/hash.h"
#include "common/model/credential_headers.h"
#include "common/model/exchange.h"
#include "common/model/fingerprinter.h"
#include "common/model/key_stamp.h"
#include "common/model/secret.h"
#include "common/model/spec.h"

namespace tercet::replica {

struct Key {
  Digest name;
  uint64_t fingerprint = 0;  // Of the method, target and body.
  uint64_t credentials = 0;  // See CredentialHeaders.
  Stamp stamp = kNoStamp;

  TERCET_FIELDS(name, fingerprint, credentials, stamp)
};

// Clients choose these bytes, so they are hashed under a secret: no client can make two keys or
// two requests collide.
class KeyHasher {
 public:
  // `inherited_seed` is empty unless the guest was restored.
  explicit KeyHasher(const GuestSpec& spec, ByteView inherited_seed = {});

  Key operator()(const ClientInput& input, Format format = Format::kFirst) const;
  // What else the same caller's credentials may have been recorded as: in an earlier format, or
  // before the check of its token was turned on or off. `checked_tokens` are those that gateways
  // have checked, each as in CheckedKey.
  std::vector<uint64_t> former_credentials(const ClientInput& input,
                                           std::span<const Bytes> checked_tokens) const;
  // What that token adds to the credentials of a request for which nobody has checked it.
  std::vector<uint64_t> unchecked_credentials(ByteView token) const;
  // It stays the same across a restore, as a key's does.
  uint64_t fingerprint(std::initializer_list<ByteView> texts) const {
    return fingerprinter_(texts);
  }

 private:
  // The parts of a request's credentials. They are summed, so that their order does not matter.
  struct Credentials {
    uint64_t others = 0;
    uint64_t plain_token = 0;  // Of the header with a bearer token, as earlier formats hashed it.
    Bytes token_hash;          // Empty if there is no bearer token.
  };

  Credentials credentials_in(ByteView headers, Format format) const;
  uint64_t of_token(ByteView hash) const { return fingerprinter_({"bearer token", hash}); }
  // The same for all of a guest's tokens, since one may replace another.
  uint64_t of_checked_token() const { return fingerprinter_({"checked token"}); }

  Secret name_secret_;
  Fingerprinter fingerprinter_;
  CredentialHeaders credential_headers_;
  bool compares_tokens_ = false;  // The tenant may have said to ignore that header.
};

// A tenant who has a backup can choose names, so a table must not take them as they are.
inline uint64_t scatter_name(const Digest& name, const Digest& secret) {
  const auto product = static_cast<__uint128_t>(name.low ^ secret.low) * (name.high ^ secret.high);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}
struct NameHash {
  size_t operator()(const Digest& name) const {
    return absl::Hash<std::pair<uint64_t, uint64_t>>()({name.low, name.high});
  }
};

}  // namespace tercet::replica
