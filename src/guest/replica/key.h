// An idempotency key and its request, boiled down to a fixed size.
#pragma once

#include <cstdint>

#include "common/base/hash.h"
#include "common/model/exchange.h"
#include "common/model/spec.h"
#include "guest/process/secret.h"
#include "guest/replica/credential_headers.h"
#include "guest/replica/fingerprinter.h"

namespace tercet::replica {

// Milliseconds since 1970.
using Stamp = int64_t;
constexpr Stamp kNoStamp = -1;

// The timestamp of a UUIDv7 in its usual text form, or kNoStamp for any other key.
Stamp stamp_of(ByteView key);

struct Key {
  Digest name;
  uint64_t fingerprint = 0;  // Of the method, target and body.
  uint64_t credentials = 0;  // See CredentialHeaders.
  Stamp stamp = kNoStamp;

  TERCET_FIELDS(name, fingerprint, credentials, stamp)
};

// Clients choose these bytes, so they are hashed under the guest's secret: nobody can
// make two keys or two requests collide, or crowd one corner of an index.
class KeyHasher {
 public:
  explicit KeyHasher(const GuestSpec& spec);

  Key operator()(const ClientInput& input) const;

 private:
  uint64_t hash_credentials(ByteView headers) const;

  guest::Secret name_secret_;
  Fingerprinter fingerprinter_;
  CredentialHeaders credential_headers_;
};

// For tables whose keys are names, which are as good as random already.
struct NameHash {
  size_t operator()(const Digest& name) const { return name.low; }
};

}  // namespace tercet::replica
