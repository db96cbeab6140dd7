#include "guest/process/secret.h"

#include <sodium.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::guest {

Secret derive_secret(ByteView seed, ByteView purpose) {
  TERCET_CHECK(sodium_init() >= 0);
  Secret secret;
  std::ranges::copy(sha256(encode(purpose, seed)), secret.begin());
  return secret;
}

}  // namespace tercet::guest
