// In format 3, the secrets from which a guest's random bytes and its calls' keys follow, each made
// from another.
#pragma once

#include <sodium.h>

#include <bit>

#include "common/base/hash.h"
#include "common/model/secret.h"

namespace tercet::replica {

struct Seed {
  Digest first;
  Digest second;

  // None is zero. The purpose lies where a draw's ChaCha20 has the high half of its block counter,
  // which is zero, so no seed is made from a block that a guest has seen.
  enum class Purpose : uint32_t {
    kRequest = 1,
    kCall,
    kKey,
    kResult,
    kTimers,
    kDeed,
    kStandIn,
    kPlace,
  };

  Seed derive(Purpose purpose, uint64_t value, uint32_t place = 0) const {
    const struct {
      uint32_t place;
      Purpose purpose;
      uint64_t value;
    } input{place, purpose, value};
    static_assert(sizeof input == crypto_core_hchacha20_INPUTBYTES);
    Secret child;
    crypto_core_hchacha20(child.data(), reinterpret_cast<const unsigned char*>(&input),
                          secret().data(), nullptr);
    return std::bit_cast<Seed>(child);
  }
  Secret secret() const { return std::bit_cast<Secret>(*this); }

  TERCET_FIELDS(first, second)
};

}  // namespace tercet::replica
