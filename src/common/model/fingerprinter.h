// A keyed hash of a few texts, for which nobody without the key can choose a collision.
//
// It is built as UMAC and VMAC are. Each block of a text is compressed to 16 bytes by NH, at one
// multiplication for 16 bytes. Two different blocks of one length collide under NH for at most one
// key in 2^64 (Black and others, "UMAC: Fast and Secure Message Authentication", theorem 4.2). The
// lengths and the compressed blocks then go through SipHash-2-4, which hides NH's results.
#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>

#include "common/model/secret.h"

namespace tercet {

class Fingerprinter {
 public:
  explicit Fingerprinter(const Secret& secret);

  uint64_t operator()(std::initializer_list<ByteView> texts) const;

 private:
  static constexpr size_t kBlockSize = 256;

  __uint128_t compress(ByteView block) const;

  struct {
    std::array<uint64_t, kBlockSize / sizeof(uint64_t)> nh;
    std::array<unsigned char, 16> siphash;
  } keys_;
};

// For the requests and credentials that go with a guest's idempotency keys.
inline Fingerprinter fingerprinter_of_keys(ByteView key_seed) {
  return Fingerprinter(derive_secret(key_seed, "fingerprints"));
}

}  // namespace tercet
