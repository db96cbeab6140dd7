#include "guest/secret.h"

#include <sodium.h>

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"

namespace tercet::guest {

Secret derive_secret(ByteView seed, ByteView purpose) {
  TERCET_CHECK(sodium_init() >= 0);
  Secret secret;
  std::ranges::copy(sha256(encode(purpose, seed)), secret.begin());
  return secret;
}

}  // namespace tercet::guest
