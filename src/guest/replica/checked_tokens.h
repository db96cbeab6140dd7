// Keeps a replica's list of the callers' tokens that gateways have checked, which has a bound. Each
// is as in CheckedKey, oldest first. Each spelling of a token's header has another print.
#pragma once

#include <vector>

#include "guest/replica/key_table.h"

namespace tercet::replica {

class CheckedTokens {
 public:
  CheckedTokens(std::vector<Bytes>& tokens, const KeyTable& keys, const KeyHasher& hasher)
      : tokens_(tokens), keys_(keys), hasher_(hasher) {}

  // Both return their cost in instructions.
  uint64_t add(ByteView token);
  // One that a gateway logs becomes the newest, with all its spellings. So a replica forgets none
  // that the controller still knows.
  uint64_t renew(ByteView token);

 private:
  uint64_t drop_one();

  std::vector<Bytes>& tokens_;
  const KeyTable& keys_;
  const KeyHasher& hasher_;
};

}  // namespace tercet::replica
