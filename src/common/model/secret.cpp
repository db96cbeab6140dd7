#include "common/model/secret.h"

#include <sodium.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet {

Secret derive_secret(ByteView seed, ByteView purpose) {
  TERCET_CHECK(sodium_init() >= 0);
  Secret secret;
  std::ranges::copy(sha256(encode(purpose, seed)), secret.begin());
  return secret;
}

Bytes first_key_seed(const GuestSpec& spec) {
  const Secret secret = derive_secret(spec.seed, "keys");
  return {secret.begin(), secret.end()};
}

}  // namespace tercet
