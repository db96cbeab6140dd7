// How formats 3 and earlier recorded the caller of a request. A key table may still hold such keys.
#pragma once

#include <vector>

#include "common/model/format3_credential_headers.h"
#include "guest/keys/key.h"

namespace tercet::replica {

class Format3Callers {
 public:
  struct Parts {
    uint64_t headers = 0;      // Other than the bearer token's.
    uint64_t plain_token = 0;  // Of that token's header, as format 2 hashed it.
  };

  // `hasher` must outlive it.
  Format3Callers(const GuestSpec& spec, const KeyHasher& hasher)
      : hasher_(hasher), credential_headers_(spec) {}

  Parts parts_of(ByteView headers) const;
  // What that token adds to the credentials of a request for which nobody has checked it.
  std::vector<uint64_t> unchecked_credentials(ByteView token) const;

 private:
  const KeyHasher& hasher_;
  CredentialHeaders credential_headers_;
};

}  // namespace tercet::replica
